//go:build browser

package signing

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/signing"
)

const session = 0x9c527a22e04cd5fc

// cloudFrontServer passes each request to the handler above it, in the event of a CloudFront Function and of Lambda@Edge.
const cloudFrontServer = `
require('http').createServer(async ({method, url}, response) => {
  const request = {method, uri: url.split('?')[0]};
  const result = await handler({request, Records: [{cf: {request}}]});
  response.statusCode = Number(result.statusCode ?? result.status ?? 200);
  response.end(result.uri && '/root' + result.uri);
}).listen(%s, '127.0.0.1');
`

func (c *cdn) startCloudFrontFunction() {
	c.startServer("node", c.writeFile("function.cjs", c.runCommand("cdn-config %s cloudfront %s", c.provider, c.cdnFlags)+fmt.Sprintf(cloudFrontServer, c.getPort())))
}

// buildPrefix returns /s/TOKEN for a session of the channel sport that joined age ago.
func (s *service) buildPrefix(session uint64, age time.Duration) string {
	keys, err := signing.ReadKeys(s.cluster.SecretsDirectory, s.deployment.Providers, nil)
	require.NoError(s.t, err)
	signer, err := signing.NewSigner(s.deployment, keys)
	require.NoError(s.t, err)
	prefix, _ := signer.AppendSignatures(fmt.Appendf(nil, "/s/%016xState", session), clock.FromTime(time.Now().Add(-age)), session, 0)
	return string(prefix)
}

// startEchoOrigin serves each request's target as its body, and a placeholder in a manifest.
func startEchoOrigin(t *testing.T, requestCount *atomic.Int64) (url string) {
	origin := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		fmt.Fprint(writer, request.RequestURI)
		if strings.HasSuffix(request.URL.Path, ".mpd") {
			fmt.Fprint(writer, " /s/@TOKEN@ @PATHWAY@")
		}
	}))
	t.Cleanup(origin.Close)
	return origin.URL + "/root/"
}

func (c *cdn) expectBody(target, expected string) {
	c.t.Helper()
	if status, body := c.get(target); status != http.StatusOK || body != expected {
		c.t.Errorf("%s: %s got status %d and %.200q, expected 200 and %.200q", c.provider, path.Base(target), status, body, expected)
	}
}

func (c *cdn) expectRefusal(description, target string) {
	c.t.Helper()
	if status, _ := c.get(target); status != http.StatusForbidden && status != http.StatusNotFound {
		c.t.Errorf("%s: %s got status %d, expected 403 or 404", c.provider, description, status)
	}
}

func TestConfigurationsVerifyEachScheme(t *testing.T) {
	var originCount atomic.Int64
	s := newService(t, "24h", startEchoOrigin(t, &originCount))
	rotateKeys := func(steps ...string) {
		for _, provider := range providers {
			for _, step := range steps {
				s.runCommand("rotate signing-%s %s", provider, step)
			}
		}
	}
	s.runCommand("init")
	retired := s.buildPrefix(session, 0)
	rotateKeys("add", "activate", "retire")
	previous := s.buildPrefix(session, 0)
	rotateKeys("add", "activate")
	prefix := s.buildPrefix(session, 0)

	checkSignatures := func(c *cdn) {
		const file = "/sport/video/1.m4s"
		for _, valid := range []string{prefix, previous, s.buildPrefix(session, 2*time.Hour), s.buildPrefix(session+1, 23*time.Hour)} {
			c.expectBody(valid+file+"?CMCD=bl%3D100", "/root"+file)
		}
		c.expectBody(strings.ReplaceAll(prefix, "~", "%7E")+file, "/root"+file)
		for _, method := range []string{http.MethodPut, http.MethodPost, http.MethodDelete, "PURGE"} {
			if status, _ := c.sendRequest(method, prefix+file); status != http.StatusMethodNotAllowed {
				t.Errorf("%s: %s got status %d, expected 405", c.provider, method, status)
			}
		}
		own := regexp.MustCompile(`\.` + c.provider + `~[^.]*`).FindString(prefix)
		expired := s.buildPrefix(session, 24*time.Hour+2*time.Second)
		for description, target := range map[string]string{
			"no token":           file,
			"no signatures":      strings.Split(prefix, ".")[0] + file,
			"others' signatures": strings.Replace(prefix, own, "", 1) + file,
			"a retired key":      retired + file,
			"an expired URL":     expired + file,
			"a later expiry":     expired[:strings.LastIndex(expired, ".")] + prefix[strings.LastIndex(prefix, "."):] + file,
			"a changed MAC":      strings.Replace(prefix, own, own[:len(own)-12]+"AAAAAA"+own[len(own)-6:], 1) + file,
			"another channel":    prefix + "/film/video/1.m4s",
			"a longer name":      prefix + "/sports/1.m4s",
			"a deeper directory": prefix + "/film/sport/1.m4s",
			"a parent directory": prefix + "/sport/../film/1.m4s",
			"an escaped parent":  prefix + "/sport/%2e%2E/film/1.m4s",
		} {
			c.expectRefusal(description, target)
		}
		if c.provider != "cobalt" {
			c.expectRefusal("another session", strings.Replace(prefix, "/s/9", "/s/8", 1)+file)
		}
	}
	checkCache := func(c *cdn) {
		originCount.Store(0)
		checkSignatures(c)
		if count := originCount.Load(); count != 1 {
			t.Errorf("%s: the origin got %d requests for one segment, expected 1", c.provider, count)
		}
		c.expectBody(prefix+"/sport/1.m3u8?CMCD=x&_HLS_msn=5&_HLS_skip=YES", "/root/sport/1.m3u8?_HLS_msn=5&_HLS_skip=YES")
		c.expectBody(prefix+"/sport/a%20b%3F.m4s", "/root/sport/a%20b%3F.m4s")
	}
	for _, c := range s.cdns {
		t.Log("nginx and the CloudFront function of", c.provider)
		c.startNginx()
		checkCache(c)
		for _, viewer := range []string{prefix, previous} {
			c.expectBody(viewer+"/sport/stream.mpd", "/root/sport/stream.mpd "+viewer+" "+c.provider+"-north")
		}
		function := s.newCDN(c.provider)
		function.startCloudFrontFunction()
		checkSignatures(function)
	}
	t.Log("Varnish")
	varnish := s.newCDN("alpha")
	varnish.startVarnish()
	checkCache(varnish)
}

func TestConfigurationsServeAProviderWithoutSigning(t *testing.T) {
	s := newService(t, "24h", startEchoOrigin(t, new(atomic.Int64)))
	s.deployment.Providers[0].Signing = config.Signing{}
	require.NoError(t, s.cluster.SetDeployment(s.deployment))
	s.runCommand("init")
	nginx, varnish, function := s.cdns[0], s.newCDN("alpha"), s.newCDN("alpha")
	nginx.startNginx()
	varnish.startVarnish()
	function.startCloudFrontFunction()
	prefix := s.buildPrefix(session, 0)
	for _, c := range []*cdn{nginx, varnish, function} {
		c.expectBody(prefix+"/film/1.m4s", "/root/film/1.m4s")
		c.expectBody(strings.Split(prefix, ".")[0]+"/film/1.m4s", "/root/film/1.m4s")
		c.expectRefusal("no token", "/film/1.m4s")
	}
}
