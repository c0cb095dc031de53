package manifest

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/beevik/etree"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/hls"
)

// templateIdentifier matches $Name$, $Name%05d$ and $$ in a SegmentTemplate.
var templateIdentifier = regexp.MustCompile(`\$([A-Za-z]*)(%0[0-9]{1,2}d)?\$`)

// errOtherHost marks a representation that another CDN serves, such as an advertisement. It stays in the MPD as it is.
var errOtherHost = errors.New("the segments are not below the media root")

// readMPD returns the renditions of all periods that the PoPs serve. Those that several periods share appear once.
func (s *Stream) readMPD(text string) (renditions []Rendition, err error) {
	s.document = etree.NewDocument()
	if err := s.document.ReadFromString(text); err != nil {
		return nil, fmt.Errorf("expected a playlist or an MPD: %w", err)
	}
	if s.document.Root() == nil || s.document.Root().Tag != "MPD" {
		return nil, errors.New("expected a playlist that starts with #EXTM3U, or an MPD")
	}
	s.normalizeMPD()
	s.IsLowLatency = s.document.FindElement("//*[@availabilityTimeComplete='false']") != nil
	indexBySegments, isListedInit := map[string]int{}, map[string]bool{}
	for periodIndex, period := range s.document.Root().SelectElements("Period") {
		periodRenditions := s.readPeriod(period)
		s.periods = append(s.periods, periodRenditions)
		sharedKeys := findSharedLadders(renditions, periodRenditions)
		for _, rendition := range periodRenditions {
			if index, isListed := indexBySegments[rendition.Track.Segments]; isListed {
				// A packager may measure the bandwidth of each period.
				renditions[index].BandwidthKbps = max(renditions[index].BandwidthKbps, rendition.BandwidthKbps)
				if init := rendition.Track.Init; init != "" && !isListedInit[init] {
					renditions = append(renditions, Rendition{Track: gate.Track{Init: init}})
				}
			} else {
				indexBySegments[rendition.Track.Segments] = len(renditions)
				rendition.ladderKey = cmp.Or(sharedKeys[rendition.ladderKey], fmt.Sprint(periodIndex, "/", rendition.ladderKey))
				renditions = append(renditions, rendition)
				s.hasSegments = s.hasSegments || rendition.Codec != ""
			}
			isListedInit[rendition.Track.Init] = true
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

// readPeriod returns one rendition for each Representation element that the PoPs serve, and removes each unusable one.
func (s *Stream) readPeriod(period *etree.Element) (renditions []Rendition) {
	var minAudioKbps, maxAudioKbps int64
	sets := period.SelectElements("AdaptationSet")
	switchingGroups := joinSwitchableSets(sets)
	for setIndex, set := range sets {
		isTrickPlay := set.FindElement("EssentialProperty[@schemeIdUri='http://dashif.org/guidelines/trickmode']") != nil
		for _, element := range set.SelectElements("Representation") {
			levels := representation{element, set, period, period.Parent()}
			rendition, err := levels.buildRendition(s.Path)
			if errors.Is(err, errOtherHost) {
				continue
			} else if err != nil {
				s.addProblem("representation %q of period %q is left out: %w", element.SelectAttrValue("id", ""), period.SelectAttrValue("id", ""), err)
				removeRepresentation(element)
				continue
			}
			rendition.Group = getSetID(set, setIndex)
			rendition.keyID = strings.ToLower(levels.selectChildren("ContentProtection").getValue("default_KID"))
			switch contentType, _, _ := strings.Cut(cmp.Or(levels.getValue("contentType"), levels.getValue("mimeType")), "/"); {
			case contentType == "audio":
				rendition.isAudio = true
				minAudioKbps = min(cmp.Or(minAudioKbps, rendition.OwnKbps), rendition.OwnKbps)
				maxAudioKbps = max(maxAudioKbps, rendition.OwnKbps)
			case (contentType == "video" || findVideoCodec(levels.getValue("codecs")) != "") && !isTrickPlay:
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
	return renditions
}

// removeRepresentation removes element, and its adaptation set if that has no other.
func removeRepresentation(element *etree.Element) {
	set := element.Parent()
	set.RemoveChild(element)
	if set.SelectElement("Representation") == nil {
		set.Parent().RemoveChild(set)
	}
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

// selectSegmentInformation returns the elements that describe several segments.
func (r representation) selectSegmentInformation() representation {
	return append(r.selectChildren("SegmentTemplate"), r.selectChildren("SegmentList")...)
}

func (r representation) getSegmentSeconds() float64 {
	templates := r.selectSegmentInformation()
	duration := parseLeadingNumber(templates.getValue("duration"))
	for _, entry := range templates.selectChildren("SegmentTimeline/S") {
		duration = max(duration, parseLeadingNumber(entry.SelectAttrValue("d", "")))
	}
	return duration / cmp.Or(parseLeadingNumber(templates.getValue("timescale")), 1)
}

// listTimelineSeconds returns the duration of each segment of the SegmentTimeline, with at most maxRepeatCount repeats of one.
func (r representation) listTimelineSeconds() (durations []float64) {
	const maxRepeatCount = 100
	templates := r.selectSegmentInformation()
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

// resolveBase returns the path against which the URLs of r resolve, or "" if that is on another CDN. base is the path of the MPD.
func (r representation) resolveBase(base string) string {
	for _, element := range slices.Backward(r) {
		if baseURL := element.SelectElement("BaseURL"); baseURL != nil && base != "" {
			base = hls.ResolvePath(base, strings.TrimSpace(baseURL.Text()))
		}
	}
	return base
}

// buildRendition returns errOtherHost if the segments are not below the media root. base is the path of the MPD.
func (r representation) buildRendition(base string) (rendition Rendition, err error) {
	// The representation of a single file, as of subtitles, may lack a bandwidth.
	bandwidth, _ := strconv.ParseInt(r.getValue("bandwidth"), 10, 40)
	base = r.resolveBase(base)
	resolveTemplate := func(text string) string { return hls.ResolvePath(base, r.expandTemplate(text, bandwidth)) }
	information := r.selectSegmentInformation()
	var listedPaths []string
	for _, segment := range information.selectChildren("SegmentURL[@media]") {
		listedPaths = append(listedPaths, hls.ResolvePath(base, segment.SelectAttrValue("media", "")))
	}
	track := &rendition.Track
	switch media := r.selectChildren("SegmentTemplate").getValue("media"); {
	case media != "":
		track.Segments = resolveTemplate(media)
	case len(listedPaths) == 0:
		track.Segments, rendition.hasByteRanges = base, true
	case len(selectSeries(base, listedPaths)) < len(listedPaths):
		return rendition, errors.New("the names in its SegmentList differ in more than decimal numbers")
	case listedPaths[0] != "":
		directory, _ := path.Split(base)
		series := mergePaths(directory, listedPaths)
		track.Segments = series.formatPattern(func(int) bool { return false })
		rendition.hasByteRanges = information.selectChildren("SegmentURL").getValue("mediaRange") != ""
	}
	isVideo := strings.HasPrefix(cmp.Or(r.getValue("contentType"), r.getValue("mimeType")), "video") || findVideoCodec(r.getValue("codecs")) != ""
	switch {
	case base == "" || track.Segments == "":
		return rendition, errOtherHost
	case isVideo && bandwidth <= 0:
		return rendition, fmt.Errorf("its bandwidth is %q, expected a positive integer", r.getValue("bandwidth"))
	case strings.HasSuffix(track.Segments, "/") || len(r.selectChildren("BaseURL")) == 0 && track.Segments == base:
		return rendition, errors.New("expected a SegmentTemplate with a media attribute, a SegmentList, or a BaseURL that names a file")
	}
	initializations := append(information, r.selectChildren("SegmentBase")...).selectChildren("Initialization")
	if uri := cmp.Or(information.getValue("initialization"), initializations.getValue("sourceURL")); uri != "" {
		track.Init = resolveTemplate(uri)
	}
	rendition.element, rendition.samplePath = r[0], track.Segments
	rendition.OwnKbps = roundUpToKbps(max(0, bandwidth))
	rendition.segmentSeconds = r.listTimelineSeconds()
	track.SegmentBytes = computeBytes(rendition.OwnKbps, r.getSegmentSeconds())
	return rendition, nil
}

func (r representation) expandTemplate(text string, bandwidth int64) string {
	return templateIdentifier.ReplaceAllStringFunc(r.insertOwnValues(text, bandwidth), func(identifier string) string {
		if identifier == "$$" {
			return "$"
		}
		return gate.Wildcard
	})
}

// insertOwnValues replaces the identifiers of a template that differ among the representations.
func (r representation) insertOwnValues(text string, bandwidth int64) string {
	return templateIdentifier.ReplaceAllStringFunc(text, func(identifier string) string {
		switch match := templateIdentifier.FindStringSubmatch(identifier); match[1] {
		case "RepresentationID":
			return strings.ReplaceAll(r[0].SelectAttrValue("id", ""), "$", "$$")
		case "Bandwidth":
			return fmt.Sprintf(cmp.Or(match[2], "%d"), bandwidth)
		default:
			return identifier
		}
	})
}
