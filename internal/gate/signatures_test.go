package gate

import (
	"strings"
	"testing"
)

func TestManifestRepeatsTheSignaturesOfOtherProviders(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.files["/live/master.m3u8"] = "#EXTM3U\nhttps://bravo.example/s/" + TokenPlaceholder + "/live/300/media.m3u8\n"
		for _, signatures := range []string{".bravo~k~a-_.100", ".bravo~" + strings.Repeat("b", 3000) + ".200", ""} {
			if response := f.get("%s/live/master.m3u8", signatures); !strings.Contains(response.Body, "/s/"+testToken+signatures+"/live/") {
				t.Errorf("the response for the signatures %.20q is %.200v, expected a manifest that repeats them", signatures, response)
			}
		}
		if f.admissionCount > 1 {
			t.Errorf("the session took %d admission tokens, expected that new signatures take none", f.admissionCount)
		}
		for _, signatures := range []string{`.a"b.100`, "." + strings.Repeat("b", maxSignaturesLength)} {
			if response := f.get("%s/live/master.m3u8", signatures); response.Status != statusNotFound {
				t.Errorf("the signatures %.20q got status %d, expected %d", signatures, response.Status, statusNotFound)
			}
		}
	})
}
