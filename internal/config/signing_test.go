package config

import (
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestSigningMistakesNameTheirLine(t *testing.T) {
	const bravo = "{name: bravo,"
	const cloudFront = "price_per_gb: 1, signing: {scheme: cloudfront, directory: /}}\n  - "
	checkEdits(t, []edit{
		{bravo, bravo + " signing: {scheme: md5, directory: /},", "not one of secure-link, akamai, cloudfront, cat"},
		{bravo, bravo + " signing: {scheme: cat},", "is required"},
		{bravo, bravo + " signing: {scheme: cat, directory: /, key: abc},", "key"},
		{bravo, bravo + " signing: {scheme: cat, directory: live},", `is "live/" for channel "default"`},
		{bravo, bravo + " signing: {scheme: cat, directory: /live/*},", "expected a path"},
		{bravo, bravo + " signing: {scheme: cat, directory: /../},", "expected a path"},
		{bravo, bravo + " gate: self-run, signing: {scheme: cat, directory: /},", "without a gate"},
	})
	for expected, added := range map[string]string{
		"the same label":            "{name: a.b, " + cloudFront + "{name: a_b, " + cloudFront,
		"2 of them with cloudfront": "{name: a, " + cloudFront + "{name: b, " + cloudFront + "{name: c, " + cloudFront,
	} {
		if _, err := Parse("f.yaml", []byte(strings.Replace(readExample(t), bravo, added+bravo, 1))); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected one with %q", err, expected)
		}
	}
}

func TestSigningDirectoryHasTheChannel(t *testing.T) {
	d, err := Parse("f.yaml", []byte(strings.Replace(readExample(t), "{name: bravo,", "{name: bravo, signing: {scheme: CloudFront, directory: /live/@CHANNEL@},", 1)))
	require.NoError(t, err)
	if signing := d.Providers[1].Signing; signing.Scheme != SchemeCloudFront || signing.GetDirectory("sport") != "/live/sport/" {
		t.Errorf("signing is %+v, expected cloudfront for /live/sport/", signing)
	}
}
