package cdnconfig

import (
	"fmt"
	"net/url"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/signing"
)

// test/signing runs the output in the real programs.

var deployment = &config.Deployment{
	Providers: []config.Provider{
		{Name: "alpha", Signing: config.Signing{Scheme: config.SchemeSecureLink, Directory: "/"}},
		{Name: "bravo", Signing: config.Signing{Scheme: config.SchemeCloudFront, Directory: "/"}},
		{Name: "cobalt", Gate: config.GateSelfRun},
		{Name: "delta"},
	},
	Pops: []config.Pop{
		{Name: "alpha-east", Provider: "alpha", BaseURL: "https://east.alpha.example/", SpareBaseURL: "http://192.0.2.1:8080/"},
		{Name: "alpha-north", Provider: "alpha", BaseURL: "https://east.alpha.example/"},
		{Name: "alpha-west", Provider: "alpha", BaseURL: "https://west.alpha.example/"},
		{Name: "delta; east", Provider: "delta", BaseURL: "https://delta.example/"},
	},
}

func formatConfiguration(t *testing.T, provider string, target Target, pop, origin string) (string, error) {
	directory := t.TempDir()
	_, err := signing.CreateKeys(directory, deployment.Providers[:1])
	require.NoError(t, err)
	options := Options{Provider: provider, Target: target, Pop: pop}
	if origin != "" {
		options.Origin, err = url.Parse(origin)
		require.NoError(t, err)
	}
	var output strings.Builder
	err = Write(&output, deployment, directory, options)
	return output.String(), err
}

func TestNginxHasOneServerForEachHost(t *testing.T) {
	for pop, expected := range map[string]string{
		"":           "443 ssl; alpha-east; 192.0.2.1:8080; alpha-east.spare; 443 ssl; alpha-west;",
		"alpha-west": "443 ssl; alpha-west;",
	} {
		output, err := formatConfiguration(t, "alpha", Nginx, pop, "https://origin.example")
		require.NoError(t, err)
		var values []string
		for line := range strings.Lines(output) {
			for _, directive := range []string{"listen ", "set $steer_pathway "} {
				if value, found := strings.CutPrefix(strings.TrimSpace(line), directive); found {
					values = append(values, value)
				}
			}
		}
		if actual := strings.Join(values, " "); actual != expected {
			t.Errorf("with the PoP %q, the addresses and pathways are %q, expected %q", pop, actual, expected)
		}
	}
}

func TestFastlyVerifiesOnlyAProviderThatSigns(t *testing.T) {
	for provider, expected := range map[string]bool{"alpha": true, "delta": false} {
		output, err := formatConfiguration(t, provider, Fastly, "", "")
		require.NoError(t, err)
		if actual := strings.Contains(output, "digest.hash_md5"); actual != expected {
			t.Errorf("the snippets of %s have a checksum: %v, expected %v", provider, actual, expected)
		}
	}
}

func TestUnusableRequestPrintsNothingAndNamesItsCause(t *testing.T) {
	const origin = "http://origin.example/"
	for _, c := range []struct {
		provider              string
		target                Target
		pop, origin, expected string
	}{
		{"echo", Nginx, "", origin, "not in the deployment"},
		{"cobalt", Nginx, "", origin, "runs the gate"},
		{"bravo", Varnish, "", origin, "verifies only secure-link"},
		{"bravo", CloudFront, "", "", "signing/bravo/active"},
		{"alpha", NginxScript, "", "", "needs no script"},
		{"alpha", Nginx, "", "", "needs --origin"},
		{"alpha", Nginx, "", "origin.example", "not an http or https URL"},
		{"alpha", Nginx, "", origin + "a;b", "not an http or https URL"},
		{"alpha", Nginx, "alpha-south", origin, "no PoP alpha-south"},
		{"alpha", Varnish, "", "https://origin.example/", "has no TLS"},
		{"delta", Nginx, "", origin, "cannot be a pathway"},
	} {
		if output, err := formatConfiguration(t, c.provider, c.target, c.pop, c.origin); output != "" || !strings.Contains(fmt.Sprint(err), c.expected) {
			t.Errorf("%+v gave %d bytes and the error %v", c, len(output), err)
		}
	}
}

func TestSharedPlaylistsNeedUsableOrigins(t *testing.T) {
	shared := roletest.NewDeployment()
	shared.Providers[0].SharedPlaylists = true
	for index := range shared.Pops {
		shared.Pops[index].BaseURL = fmt.Sprintf("https://pop%d.example/", index)
	}
	directory, region := t.TempDir(), shared.Regions[0].Name
	_, err := pki.CreateProviderTokens(directory, shared.Providers)
	require.NoError(t, err)
	for expected, c := range map[string]struct {
		target Target
		edges  string
	}{
		"server edges.example:443 fail_timeout": {Nginx, region + "=https://edges.example"},
		`.host = "192.0.2.2"`:                   {Varnish, "http://192.0.2.1 http://192.0.2.2"},
		"needs --edges":                         {Nginx, ""},
		`"mars=http://a" is not`:                {Nginx, "mars=http://a"},
		`"http://a/v1" is not`:                  {Nginx, "http://a/v1"},
		`"https://a" is not`:                    {Nginx, "http://a https://a"},
		"several host names":                    {Nginx, "https://a https://b"},
		"Varnish has no TLS":                    {Varnish, "https://a"},
		`.ssl_sni_hostname = "a"`:               {Fastly, "https://a"},
		`The origin "edges0": https://a,`:       {CloudFront, "https://a"},
		"a CloudFront origin has one":           {CloudFront, "http://a http://b"},
	} {
		origin := &url.URL{Scheme: "http", Host: "origin.example"}
		var output strings.Builder
		err := Write(&output, shared, directory, Options{
			Provider: shared.Providers[0].Name, Pop: shared.Pops[0].Name, Target: c.target, Origin: origin, Standby: origin, Edges: strings.Fields(c.edges),
		})
		if !strings.Contains(fmt.Sprint(output.String(), err), expected) {
			t.Errorf("%s with the edges %q: error %v, expected %q", c.target, c.edges, err, expected)
		}
	}
}
