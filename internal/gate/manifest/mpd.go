package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/beevik/etree"

	"kiwara.example/steer/internal/gate"
)

// templateIdentifier matches $Name$, $Name%05d$ and $$ in a SegmentTemplate.
var templateIdentifier = regexp.MustCompile(`\$([A-Za-z]*)(%0[0-9]{1,2}d)?\$`)

func parseMPD(text string) (*etree.Document, error) {
	document := etree.NewDocument()
	if err := document.ReadFromString(text); err != nil {
		return nil, fmt.Errorf("expected a playlist or an MPD: %w", err)
	}
	if document.Root() == nil || document.Root().Tag != "MPD" {
		return nil, errors.New("expected a playlist that starts with #EXTM3U, or an MPD")
	}
	if document.Root().SelectElement("ContentSteering") != nil {
		return nil, errors.New("the MPD is already steered; expected the packager's own")
	}
	return document, nil
}

// readMPD returns the renditions of all periods. Those that several periods share appear once.
func (s *Stream) readMPD() (renditions []Rendition, err error) {
	document, err := parseMPD(s.text)
	if err != nil {
		return nil, err
	}
	s.IsLowLatency = document.FindElement("//*[@availabilityTimeComplete='false']") != nil
	isListed := map[string]bool{}
	for periodIndex, period := range document.Root().SelectElements("Period") {
		periodRenditions, err := s.readPeriod(period)
		if err != nil {
			return nil, err
		}
		sharedKeys := findSharedLadders(renditions, periodRenditions)
		for _, rendition := range periodRenditions {
			if !isListed[rendition.Track.Segments] {
				isListed[rendition.Track.Segments] = true
				rendition.ladderKey = cmp.Or(sharedKeys[rendition.ladderKey], fmt.Sprint(periodIndex, "/", rendition.ladderKey))
				renditions = append(renditions, rendition)
			} else if init := rendition.Track.Init; init != "" && !isListed[init] {
				renditions = append(renditions, Rendition{Track: gate.Track{Init: init}})
			}
			isListed[rendition.Track.Init] = true
		}
	}
	return renditions, nil
}

// findSharedLadders maps the ladderKey of each ladder of period to that of a ladder of earlier with which it shares a rendition.
func findSharedLadders(earlier, period []Rendition) map[string]string {
	keys := map[string]string{}
	for _, rendition := range period {
		if index := slices.IndexFunc(earlier, func(other Rendition) bool { return other.Track.Segments == rendition.Track.Segments }); index >= 0 {
			keys[rendition.ladderKey] = earlier[index].ladderKey
		}
	}
	return keys
}

// readPeriod returns one rendition for each Representation element, in their order.
func (s *Stream) readPeriod(period *etree.Element) (renditions []Rendition, err error) {
	var minAudioKbps, maxAudioKbps int64
	sets := period.SelectElements("AdaptationSet")
	switchingGroups := joinSwitchableSets(sets)
	for setIndex, set := range sets {
		isTrickPlay := set.FindElement("EssentialProperty[@schemeIdUri='http://dashif.org/guidelines/trickmode']") != nil
		for _, element := range set.SelectElements("Representation") {
			levels := representation{element, set, period, period.Parent()}
			rendition, err := levels.buildRendition(s.Path)
			if err != nil {
				return nil, fmt.Errorf("representation %q: %w", element.SelectAttrValue("id", ""), err)
			}
			rendition.Group = getSetID(set, setIndex)
			rendition.keyID = strings.ToLower(levels.selectChildren("ContentProtection").getValue("default_KID"))
			switch contentType, _, _ := strings.Cut(cmp.Or(levels.getValue("contentType"), levels.getValue("mimeType")), "/"); {
			case contentType == "audio":
				rendition.isAudio = true
				minAudioKbps = min(cmp.Or(minAudioKbps, rendition.OwnKbps), rendition.OwnKbps)
				maxAudioKbps = max(maxAudioKbps, rendition.OwnKbps)
			case contentType == "video" && !isTrickPlay:
				rendition.Codec = cmp.Or(findVideoCodec(levels.getValue("codecs")), unknownCodec)
				rendition.Resolution = strings.Trim(levels.getValue("width")+"x"+levels.getValue("height"), "x")
				s.recordSegmentDuration(levels.getSegmentSeconds())
			}
			rendition.ladderKey = switchingGroups[rendition.Group] + "/" + rendition.Codec
			renditions = append(renditions, rendition)
		}
	}
	for index, rendition := range renditions {
		if rendition.Codec != "" {
			renditions[index].BandwidthKbps = rendition.OwnKbps + maxAudioKbps
			renditions[index].MinBandwidthKbps = rendition.OwnKbps + minAudioKbps
		}
	}
	return renditions, nil
}

func getSetID(set *etree.Element, index int) string {
	return set.SelectAttrValue("id", strconv.Itoa(index))
}

// joinSwitchableSets maps the identifier of each adaptation set to one that all sets have between which a player switches.
func joinSwitchableSets(sets []*etree.Element) map[string]string {
	groups := map[string]string{}
	for index, set := range sets {
		groups[getSetID(set, index)] = getSetID(set, index)
	}
	for index, set := range sets {
		for _, property := range set.FindElements("*[@schemeIdUri='urn:mpeg:dash:adaptation-set-switching:2016']") {
			for other := range strings.SplitSeq(property.SelectAttrValue("value", ""), ",") {
				own, joined := groups[getSetID(set, index)], groups[strings.TrimSpace(other)]
				for id, group := range groups {
					if group == joined {
						groups[id] = own
					}
				}
			}
		}
	}
	return groups
}

// representation is a Representation element and then its ancestors, from which it inherits.
type representation []*etree.Element

func (r representation) getValue(attribute string) string {
	for _, element := range r {
		if value := element.SelectAttrValue(attribute, ""); value != "" {
			return value
		}
	}
	return ""
}

// selectChildren returns the elements at path below each level.
func (r representation) selectChildren(path string) (children representation) {
	for _, element := range r {
		children = append(children, element.FindElements(path)...)
	}
	return children
}

func (r representation) getSegmentSeconds() float64 {
	templates := r.selectChildren("SegmentTemplate")
	duration := parseLeadingNumber(templates.getValue("duration"))
	for _, entry := range templates.selectChildren("SegmentTimeline/S") {
		duration = max(duration, parseLeadingNumber(entry.SelectAttrValue("d", "")))
	}
	return duration / cmp.Or(parseLeadingNumber(templates.getValue("timescale")), 1)
}

// listTimelineSeconds returns the duration of each segment of the SegmentTimeline, with at most maxRepeatCount repeats of one.
func (r representation) listTimelineSeconds() (durations []float64) {
	const maxRepeatCount = 100
	templates := r.selectChildren("SegmentTemplate")
	for _, entry := range templates.selectChildren("SegmentTimeline/S") {
		seconds := parseLeadingNumber(entry.SelectAttrValue("d", "")) / cmp.Or(parseLeadingNumber(templates.getValue("timescale")), 1)
		repeatCount, _ := strconv.Atoi(entry.SelectAttrValue("r", ""))
		if repeatCount < 0 || repeatCount > maxRepeatCount {
			repeatCount = maxRepeatCount
		}
		durations = append(durations, slices.Repeat([]float64{seconds}, 1+repeatCount)...)
	}
	return durations
}

func (r representation) buildRendition(base string) (rendition Rendition, err error) {
	bandwidth, err := strconv.ParseInt(r.getValue("bandwidth"), 10, 40)
	if err != nil || bandwidth < 0 {
		return rendition, fmt.Errorf("bandwidth is %q, expected an integer", r.getValue("bandwidth"))
	}
	for _, element := range slices.Backward(r) {
		if baseURL := element.SelectElement("BaseURL"); baseURL != nil {
			base, err = resolvePath(base, strings.TrimSpace(baseURL.Text()))
			if err != nil {
				return rendition, err
			}
		}
	}
	templates := r.selectChildren("SegmentTemplate")
	if templates.getValue("media") == "" {
		return rendition, errors.New("expected a SegmentTemplate with a media attribute")
	}
	rendition.OwnKbps = roundUpToKbps(bandwidth)
	rendition.Track.SegmentBytes = computeBytes(rendition.OwnKbps, r.getSegmentSeconds())
	rendition.segmentSeconds = r.listTimelineSeconds()
	rendition.Track.Segments, err = resolvePath(base, r.expandTemplate(templates.getValue("media"), bandwidth))
	rendition.samplePath = rendition.Track.Segments
	if initialization := templates.getValue("initialization"); initialization != "" && err == nil {
		rendition.Track.Init, err = resolvePath(base, r.expandTemplate(initialization, bandwidth))
	}
	return rendition, err
}

func (r representation) expandTemplate(text string, bandwidth int64) string {
	return templateIdentifier.ReplaceAllStringFunc(text, func(identifier string) string {
		switch match := templateIdentifier.FindStringSubmatch(identifier); match[1] {
		case "":
			return "$"
		case "RepresentationID":
			return r[0].SelectAttrValue("id", "")
		case "Bandwidth":
			return fmt.Sprintf(cmp.Or(match[2], "%d"), bandwidth)
		default:
			return gate.Wildcard
		}
	})
}

// omitRenditions removes the renditions of omitted from period, except for the lowest of each of its ladders.
func (s *Stream) omitRenditions(period *etree.Element, omitted []gate.Track) {
	renditions, _ := s.readPeriod(period)
	for index, element := range period.FindElements("AdaptationSet/Representation") {
		rendition := renditions[index]
		isLower := func(other Rendition) bool {
			return other.ladderKey == rendition.ladderKey && other.BandwidthKbps < rendition.BandwidthKbps
		}
		isOmitted := slices.ContainsFunc(omitted, func(track gate.Track) bool { return track.Segments == rendition.Track.Segments })
		if set := element.Parent(); isOmitted && slices.ContainsFunc(renditions, isLower) {
			set.RemoveChild(element)
			if set.SelectElement("Representation") == nil {
				period.RemoveChild(set)
			}
		}
	}
}

// steerMPD replaces the MPD's own locations with one BaseURL and one Location for each pathway.
func (s *Stream) steerMPD(steering Steering) []byte {
	document, _ := parseMPD(s.text)
	mpd := document.Root()
	for _, period := range mpd.SelectElements("Period") {
		s.omitRenditions(period, steering.omitted)
	}
	base := "./"
	if element := mpd.SelectElement("BaseURL"); element != nil {
		base = strings.TrimSpace(element.Text())
	}
	insertionIndex := 0
	for _, child := range mpd.ChildElements() {
		switch child.Tag {
		case "BaseURL", "Location", "PatchLocation":
			mpd.RemoveChild(child)
		case "ProgramInformation":
			insertionIndex = child.Index() + 1
		}
	}
	newElement := func(tag, text string) *etree.Element {
		element := etree.NewElement(tag)
		element.Space = mpd.Space
		element.SetText(text)
		return element
	}
	insertLocations := func(tag, path, uri string) {
		for _, pathway := range steering.Pathways {
			element := newElement(tag, pathway.buildURL(path, uri))
			element.CreateAttr("serviceLocation", pathway.Name)
			mpd.InsertChildAt(insertionIndex, element)
			insertionIndex++
		}
	}
	insertLocations("BaseURL", s.Path, base)
	insertLocations("Location", steering.Path, "")
	server := newElement("ContentSteering", steering.ServerURL)
	server.CreateAttr("defaultServiceLocation", gate.PathwayPlaceholder)
	server.CreateAttr("queryBeforeStart", "true")
	mpd.AddChild(server)
	if latency := s.SelectLatency(steering); latency > 0 && mpd.SelectAttrValue("type", "") == "dynamic" {
		mpd.CreateAttr("suggestedPresentationDelay", fmt.Sprintf("PT%gS", latency.Seconds()))
	}
	document.Indent(1)
	content, _ := document.WriteToBytes()
	return content
}
