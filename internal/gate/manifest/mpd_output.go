package manifest

import (
	"cmp"
	"fmt"

	"github.com/beevik/etree"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/hls"
)

// formatMPD gives the MPD one BaseURL and one Location for each pathway. Without pathways, it has only a relative BaseURL.
func (s *Stream) formatMPD(steering Steering) []byte {
	isOmitted := map[*etree.Element]bool{}
	for _, renditions := range s.periods {
		for _, rendition := range steering.listOmitted(renditions) {
			isOmitted[rendition.element] = true
		}
	}
	const representations = "MPD/Period/AdaptationSet/Representation"
	document := s.document.Copy()
	copies := document.FindElements(representations)
	for index, element := range s.document.FindElements(representations) {
		if isOmitted[element] {
			removeRepresentation(copies[index])
		}
	}
	mpd := document.Root()
	newElement := func(tag, text string) *etree.Element {
		element := etree.NewElement(tag)
		element.Space = mpd.Space
		element.SetText(text)
		return element
	}
	baseURL := cmp.Or(mpd.SelectElement("BaseURL"), newElement("BaseURL", ""))
	mpd.RemoveChild(baseURL)
	insertionIndex := 0
	for _, information := range mpd.SelectElements("ProgramInformation") {
		insertionIndex = information.Index() + 1
	}
	insertElement := func(template *etree.Element, text, pathway string) {
		element := template.Copy()
		element.SetText(text)
		if pathway != "" {
			element.CreateAttr("serviceLocation", pathway)
		}
		mpd.InsertChildAt(insertionIndex, element)
		insertionIndex++
	}
	base := cmp.Or(baseURL.Text(), "./")
	for _, pathway := range steering.Pathways {
		insertElement(baseURL, pathway.buildURL(s.Path, base), pathway.Name)
	}
	for _, pathway := range steering.Pathways {
		insertElement(newElement("Location", ""), pathway.buildURL(steering.Path, ""), pathway.Name)
	}
	if len(steering.Pathways) > 0 {
		server := newElement("ContentSteering", steering.ServerURL)
		server.CreateAttr("defaultServiceLocation", gate.PathwayPlaceholder)
		server.CreateAttr("queryBeforeStart", "true")
		mpd.AddChild(server)
	} else if uri := hls.RebaseURI(base, s.Path, steering.Path); uri != "./" || len(baseURL.Attr) > 0 {
		insertElement(baseURL, uri, "")
	}
	if latency := s.SelectLatency(steering); latency > 0 && mpd.SelectAttrValue("type", "") == "dynamic" {
		mpd.CreateAttr("suggestedPresentationDelay", fmt.Sprintf("PT%gS", latency.Seconds()))
	}
	document.Indent(1)
	content, _ := document.WriteToBytes()
	return content
}
