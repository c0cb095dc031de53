package manifest

import (
	"cmp"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/beevik/etree"

	"kiwara.example/steer/internal/gate/hls"
)

var (
	// locationTags tell a player where to get the MPD and its pathways. steer writes its own.
	locationTags = []string{"Location", "PatchLocation", "ContentSteering"}
	// urlAttributeNames are those of SegmentTemplate, SegmentURL and Initialization that have a URL.
	urlAttributeNames = []string{"media", "initialization", "sourceURL"}
)

// normalizeMPD removes the packager's locations, and gives each file of the media root one relative URL.
func (s *Stream) normalizeMPD() {
	mpd := s.document.Root()
	for _, child := range mpd.ChildElements() {
		if slices.Contains(locationTags, child.Tag) {
			mpd.RemoveChild(child)
		}
	}
	for _, baseURL := range mpd.SelectElements("BaseURL") {
		s.learnOrigin(strings.TrimSpace(baseURL.Text()))
	}
	base := s.selectBaseURL(mpd, s.Path)
	if base == "" {
		// The pathways take the place of the MPD's BaseURL, so each period needs that itself.
		moveBaseURLToPeriods(mpd)
		base = s.Path
	}
	for _, period := range mpd.SelectElements("Period") {
		s.normalizeURLs(period, base)
	}
}

// normalizeURLs is normalizeMPD for element, whose relative URLs resolve against the path base.
func (s *Stream) normalizeURLs(element *etree.Element, base string) {
	if base = s.selectBaseURL(element, base); base == "" {
		return
	}
	for index, attribute := range element.Attr {
		if slices.Contains(urlAttributeNames, attribute.Key) {
			element.Attr[index].Value = s.localizeURL(attribute.Value, base)
		}
	}
	for _, child := range element.ChildElements() {
		s.normalizeURLs(child, base)
	}
}

// localizeURL returns uri relative to base if it is below the media root, and otherwise uri. It may be a template.
func (s *Stream) localizeURL(uri, base string) string {
	// The root itself exists for any host, so only a directory or a file below it shows that the host serves the media root.
	literal, _, isTemplate := strings.Cut(uri, "$")
	if isTemplate {
		literal, _ = path.Split(literal)
	}
	if target, err := url.Parse(literal); err == nil && len(target.Path) > 1 {
		s.learnOrigin(literal)
	}
	if rootURI, isLocal := s.resolver.FindRootURI(uri); isLocal {
		return cmp.Or(hls.FormatRelativeURI(base, rootURI), "./")
	}
	return uri
}

// selectBaseURL keeps only the first BaseURL of element that is below the media root, since the PoPs are the alternatives.
// It returns the path against which the URLs inside element resolve, or "" if each BaseURL is on another CDN.
func (s *Stream) selectBaseURL(element *etree.Element, base string) string {
	baseURLs := element.SelectElements("BaseURL")
	for _, selected := range baseURLs {
		uri := s.localizeURL(strings.TrimSpace(selected.Text()), base)
		resolved := hls.ResolvePath(base, uri)
		if resolved == "" {
			continue
		}
		selected.SetText(uri)
		selected.Attr = slices.DeleteFunc(selected.Attr, func(attribute etree.Attr) bool {
			return slices.Contains([]string{"serviceLocation", "priority", "weight"}, attribute.Key)
		})
		for _, other := range baseURLs {
			if other != selected {
				element.RemoveChild(other)
			}
		}
		return resolved
	}
	if len(baseURLs) > 0 {
		return ""
	}
	return base
}

// moveBaseURLToPeriods resolves each period's BaseURL against that of mpd, and removes the latter.
func moveBaseURLToPeriods(mpd *etree.Element) {
	first := mpd.SelectElement("BaseURL")
	for _, baseURL := range mpd.SelectElements("BaseURL") {
		mpd.RemoveChild(baseURL)
	}
	base, err := url.Parse(strings.TrimSpace(first.Text()))
	for _, period := range mpd.SelectElements("Period") {
		baseURLs := period.SelectElements("BaseURL")
		if len(baseURLs) == 0 {
			period.InsertChildAt(0, first.Copy())
		}
		for _, baseURL := range baseURLs {
			if reference, referenceErr := url.Parse(strings.TrimSpace(baseURL.Text())); err == nil && referenceErr == nil {
				baseURL.SetText(base.ResolveReference(reference).String())
			}
		}
	}
}
