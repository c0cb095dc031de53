package manifest

import (
	"bytes"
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

// timelinePlaceholder stands for the content of a SegmentTimeline.
const (
	timelineComment     = "steer:timeline"
	timelinePlaceholder = "<!--" + timelineComment + "-->"
)

// SharedMPD is a steered or plain MPD that is parsed once for all ceilings. It is safe for concurrent use.
type SharedMPD struct {
	// document has timelinePlaceholder for the formatted content of each of timelines, which no ceiling changes.
	document  *etree.Document
	timelines [][]byte
}

// ParseSharedMPD reads text.
func ParseSharedMPD(text string) (*SharedMPD, error) {
	m := &SharedMPD{document: etree.NewDocument()}
	if err := m.document.ReadFromString(text); err != nil {
		return nil, err
	}
	if m.document.SelectElement("MPD") == nil {
		return nil, errors.New("the root element is not MPD")
	}
	if !strings.Contains(text, timelinePlaceholder) {
		m.extractTimelines(&m.document.Element)
	}
	return m, nil
}

func (m *SharedMPD) extractTimelines(element *etree.Element) {
	if element.Tag != "SegmentTimeline" || len(element.Child) == 0 {
		for _, child := range element.ChildElements() {
			m.extractTimelines(child)
		}
		return
	}
	var content bytes.Buffer
	for _, child := range element.Child {
		child.WriteTo(&content, &m.document.WriteSettings)
	}
	m.timelines, element.Child = append(m.timelines, content.Bytes()), nil
	element.CreateComment(timelineComment)
}

// Limit returns the MPD of stream at mpdPath, in which each video representation above ceilingKbps has the segments of the highest one below
// it. It keeps its own initialization segment, because players load that only once. Only a SegmentTemplate changes, and only in a ladder
// that permits substitution. The result is the concatenation of parts, which must not be modified. problem says why a player of it may
// exceed the ceiling.
func (m *SharedMPD) Limit(mpdPath string, stream *gate.Stream, ceilingKbps int64) (parts [][]byte, problem error) {
	document := m.document.Copy()
	mpd := document.SelectElement("MPD")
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
	// A write to memory returns no error.
	rest, _ := document.WriteToBytes()
	for _, timeline := range m.timelines {
		var part []byte
		part, rest, _ = bytes.Cut(rest, []byte(timelinePlaceholder))
		parts = append(parts, part, timeline)
	}
	return append(parts, rest), problem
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
