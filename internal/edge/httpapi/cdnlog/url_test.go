package cdnlog

import (
	"math/rand/v2"
	"net/url"
	"path"
	"regexp"
	"strings"
	"testing"
)

const testToken = "0123456789abcdefTOKEN.alpha~1~signature.99"

func readToken(target string) string {
	var request Request
	_ = (&values{urlField: []byte(target)}).convertTo(&request) // Only the bytes can be invalid.
	return string(request.Token)
}

func TestTokenIsFoundInEachSpellingOfAURL(t *testing.T) {
	const other = "fedcba9876543210OTHER"
	replacer := strings.NewReplacer("ESCAPED", strings.ReplaceAll(testToken, "~", "%7e"), "TOKEN", testToken, "OTHER", other)
	for _, target := range []string{
		"/s/TOKEN/a.ts", "s/TOKEN/a.ts", "/s//s/TOKEN/a.ts", "/s/short/s/TOKEN/a.ts", "/s/TOKEN/s/OTHER/a.ts", "/100%/s//s/TOKEN/a.ts",
		"/%73/TOKEN/a.ts", "/s%2FTOKEN%2fa.ts", "/s/ESCAPED/a.ts", "/s///TOKEN/a.ts", "/s/./TOKEN/a.ts", "/s/OTHER/../TOKEN/a.ts", "/s/OTHER/%2e%2e/TOKEN/a.ts",
		"GET   /s/TOKEN/a.ts   HTTP/1.1", "GET http://host?/s/TOKEN/a.ts HTTP/1.1", "GET http://a b/s/ESCAPED/a.ts HTTP/1.1", "/s/TOKEN/a.ts?b=/s/OTHER/c", "/s/TOKEN",
	} {
		if actual := readToken(replacer.Replace(target)); actual != testToken {
			t.Errorf("%s gives the token %q", target, actual)
		}
	}
	for target, expected := range map[string]string{"/s/retired/a.ts": "retired", "/probe.ts": "", "/videos/a.ts": "", "": ""} {
		if actual := readToken(target); actual != expected {
			t.Errorf("%s gives the token %q, expected %q", target, actual, expected)
		}
	}
}

func TestEachURLThatAGeneratedConfigurationServesHasItsToken(t *testing.T) {
	pattern := regexp.MustCompile(`/s/([0-9a-f]{16}[\w.~-]+)/.`)
	parts := []string{"/", "/", "/", "/s/", "/s/", "s", "%73", "%2f", ".", "..", "%2E", "%", "a", testToken, testToken + "/", "%30" + testToken[1:]}
	random := rand.New(rand.NewPCG(1, 0))
	servedCount := 0
	for range 50_000 {
		target := "/"
		for range 1 + random.IntN(8) {
			target += parts[random.IntN(len(parts))]
		}
		decoded, _ := url.PathUnescape(target) // nginx refuses an invalid escape.
		raw, normalized := pattern.FindStringSubmatch(target), pattern.FindStringSubmatch(path.Clean(decoded))
		if raw == nil && normalized == nil {
			continue
		}
		servedCount++
		if actual := readToken(target); !HasTokenSyntax([]byte(actual)) || raw != nil && normalized != nil && actual != raw[1] && actual != normalized[1] {
			t.Fatalf("%s gives the token %q, expected that of %q or %q", target, actual, raw, normalized)
		}
	}
	if servedCount < 1000 {
		t.Errorf("only %d URLs are served", servedCount)
	}
}
