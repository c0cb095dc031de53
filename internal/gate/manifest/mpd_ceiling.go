package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/beevik/etree"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/hls"
)

// maxUpdatePeriod is the longest minimumUpdatePeriod that is not reported.
const maxUpdatePeriod = time.Minute

// LimitMPD returns text, the steered or plain MPD of stream at mpdPath, in which each video representation above ceilingKbps has
// the segments of the highest one below it. It keeps its own initialization segment, because players load that only once. Only a
// SegmentTemplate changes, and only in a ladder that permits substitution. problem says why a player of the result may exceed the ceiling.
func LimitMPD(mpdPath, text string, stream *gate.Stream, ceilingKbps int64) (limited string, problem, err error) {
	document := etree.NewDocument()
	if err := document.ReadFromString(text); err != nil {
		return "", nil, err
	}
	mpd := document.SelectElement("MPD")
	if mpd == nil {
		return "", nil, errors.New("the root element is not MPD")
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
		problem = cmp.Or(limitPeriod(period, base, stream, ceilingKbps), problem)
	}
	if problem = cmp.Or(problem, checkUpdatePeriod(mpd)); problem != nil {
		problem = fmt.Errorf("%s: %w", mpdPath, problem)
	}
	limited, err = document.WriteToString()
	return limited, problem, err
}

// checkUpdatePeriod returns an error for a live MPD that players rarely reload, since only a reload brings a new ceiling.
func checkUpdatePeriod(mpd *etree.Element) error {
	value := mpd.SelectAttrValue("minimumUpdatePeriod", "")
	_, timePart, _ := strings.Cut(value, "T")
	period, _ := time.ParseDuration(strings.ToLower(timePart))
	if mpd.SelectAttrValue("type", "") == "dynamic" && (value == "" || period > maxUpdatePeriod) {
		return fmt.Errorf("minimumUpdatePeriod is %.40q, expected about one segment", value)
	}
	return nil
}

// templatedRepresentation has the media template of a representation with its own values, and the pattern of those segments.
type templatedRepresentation struct {
	representation
	media, pattern string
}

func limitPeriod(period *etree.Element, base string, stream *gate.Stream, ceilingKbps int64) (problem error) {
	var all []templatedRepresentation
	byPattern := map[string]templatedRepresentation{}
	for _, element := range period.FindElements("AdaptationSet/Representation") {
		levels := representation{element, element.Parent(), period}
		media := levels.selectChildren("SegmentTemplate").getValue("media")
		if rendition, err := levels.buildRendition(base); err == nil {
			bandwidth, _ := strconv.ParseInt(levels.getValue("bandwidth"), 10, 40)
			all = append(all, templatedRepresentation{levels, levels.insertOwnValues(media, bandwidth), rendition.Track.Segments})
			byPattern[rendition.Track.Segments] = all[len(all)-1]
		}
	}
	for _, own := range all {
		substitute := stream.FindSubstitute(own.pattern, ceilingKbps)
		if substitute == own.pattern {
			continue
		}
		lower := byPattern[substitute]
		if lower.media == "" || own.media == "" {
			problem = fmt.Errorf("the representations of %s and %s are not both in one period, with a SegmentTemplate", own.pattern, substitute)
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
	return problem
}
