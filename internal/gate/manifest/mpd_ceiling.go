package manifest

import (
	"errors"
	"strconv"
	"strings"

	"github.com/beevik/etree"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/hls"
)

// LimitMPD returns text, the steered or plain MPD of stream at mpdPath, in which each video representation above ceilingKbps has
// the segments of the highest one below it. It keeps its own initialization segment, because players load that only once. Only a
// SegmentTemplate changes, and only in a ladder that permits substitution.
func LimitMPD(mpdPath, text string, stream *gate.Stream, ceilingKbps int64) (string, error) {
	document := etree.NewDocument()
	if err := document.ReadFromString(text); err != nil {
		return "", err
	}
	mpd := document.SelectElement("MPD")
	if mpd == nil {
		return "", errors.New("the root element is not MPD")
	}
	base := mpdPath
	if baseURL := mpd.SelectElement("BaseURL"); baseURL != nil {
		uri := strings.TrimSpace(baseURL.Text())
		if _, rootURI, isPathway := strings.Cut(uri, "/s/"+gate.TokenPlaceholder); isPathway {
			uri = hls.FormatRelativeURI(mpdPath, rootURI)
		}
		base = hls.ResolvePath(mpdPath, uri)
	}
	for _, period := range mpd.SelectElements("Period") {
		limitPeriod(period, base, stream, ceilingKbps)
	}
	return document.WriteToString()
}

// templatedRepresentation has the media template of a representation with its own values, and the pattern of those segments.
type templatedRepresentation struct {
	representation
	media, pattern string
}

func limitPeriod(period *etree.Element, base string, stream *gate.Stream, ceilingKbps int64) {
	var all []templatedRepresentation
	byPattern := map[string]templatedRepresentation{}
	for _, element := range period.FindElements("AdaptationSet/Representation") {
		levels := representation{element, element.Parent(), period}
		media := levels.selectChildren("SegmentTemplate").getValue("media")
		if rendition, err := levels.buildRendition(base); err == nil && media != "" {
			bandwidth, _ := strconv.ParseInt(levels.getValue("bandwidth"), 10, 40)
			all = append(all, templatedRepresentation{levels, levels.insertOwnValues(media, bandwidth), rendition.Track.Segments})
			byPattern[rendition.Track.Segments] = all[len(all)-1]
		}
	}
	for _, own := range all {
		lower, found := byPattern[stream.FindSubstitute(own.pattern, ceilingKbps)]
		if !found || lower.pattern == own.pattern {
			continue
		}
		template := own.representation[0].SelectElement("SegmentTemplate")
		if template == nil {
			// It inherits all other attributes and the timeline.
			template = own.representation[0].CreateElement("SegmentTemplate")
			template.Space = period.Space
		}
		template.CreateAttr("media", hls.RebaseURI(lower.media, lower.resolveBase(base), own.resolveBase(base)))
	}
}
