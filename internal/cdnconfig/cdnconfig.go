// Package cdnconfig writes the configuration with which a provider without a gate serves steer's URLs: it verifies the
// provider's signature, removes /s/TOKEN before the cache, and logs the token.
package cdnconfig

import (
	"cmp"
	"crypto/x509"
	"embed"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"text/template"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/signing"
)

// Target is a kind of configuration file.
type Target string

// The targets.
const (
	Nginx Target = "nginx"
	// NginxScript is the njs module with which Nginx verifies a scheme other than secure-link.
	NginxScript Target = "nginx-script"
	Varnish     Target = "varnish"
	CloudFront  Target = "cloudfront"
	Fastly      Target = "fastly"
)

// Options select what Write describes.
type Options struct {
	Provider string
	Target   Target
	// Pop, unless it is empty, limits the configuration to that PoP.
	Pop string
	// Origin serves the media root. Nginx and Varnish need it.
	Origin *url.URL
	// Edges, each of the form URL or REGION=URL, and Standby serve shared playlists. Only a provider with those needs them.
	Edges   []string
	Standby *url.URL
}

func (o Options) selects(pop config.Pop) bool {
	return pop.Provider == o.Provider && (o.Pop == "" || pop.Name == o.Pop)
}

//go:embed templates
var templateFiles embed.FS

var templates = template.Must(template.ParseFS(templateFiles, "templates/*"))

// templateData is the input of the templates.
type templateData struct {
	// Label is the provider's name in a signed token.
	Label string
	// Prefix starts each name that must be unique in an nginx that serves several providers.
	Prefix string
	Scheme config.SigningScheme
	// DirectoryDepth is the number of a media path's directories that a signature covers.
	DirectoryDepth int
	Keys           []signing.Key
	Servers        []server
	// Probes are served without a token.
	Probes []probe
	Origin endpoint
	// Playlists is nil unless the provider has shared playlists.
	Playlists *playlistOrigins
}

// endpoint is a parsed base URL.
type endpoint struct {
	*url.URL
	// PortNumber is the scheme's default if the URL has none.
	PortNumber string
	// Directory has no final slash.
	Directory string
}

// server is one host name of a PoP.
type server struct {
	endpoint
	Pop, Pathway, provider string
	// IsShared means that another selected PoP has the same host.
	IsShared bool
}

// Write writes the configuration to output. It contains the provider's keys, which it reads from secretsDirectory.
func Write(output io.Writer, deployment *config.Deployment, secretsDirectory string, options Options) error {
	index := slices.IndexFunc(deployment.Providers, func(p config.Provider) bool { return p.Name == options.Provider })
	if index < 0 {
		return fmt.Errorf("provider %q is not in the deployment", options.Provider)
	}
	provider := &deployment.Providers[index]
	if err := checkTarget(provider, options); err != nil {
		return err
	}
	data := templateData{
		Label: provider.GetSigningLabel(), Prefix: fmt.Sprint("steer", index), Scheme: provider.Signing.Scheme,
		DirectoryDepth: strings.Count(provider.Signing.GetDirectory("channel"), "/") - 1,
	}
	var err error
	if options.Target == Nginx || options.Target == Varnish {
		if data.Origin, err = parseEndpoint(options.Origin.String()); err != nil {
			return err
		}
	}
	if options.Target == Nginx || provider.SharedPlaylists {
		if data.Servers, err = listServers(deployment.Pops, options); err != nil {
			return err
		}
	}
	if provider.SharedPlaylists && options.Target != NginxScript {
		if data.Playlists, err = buildPlaylistOrigins(deployment, secretsDirectory, options, data.Servers); err != nil {
			return err
		}
	}
	if data.Probes, err = listProbes(deployment.Pops, options); err != nil {
		return err
	}
	if provider.Signing.IsEnabled() {
		keys, err := signing.ReadKeys(secretsDirectory, deployment.Providers[index:index+1], nil)
		if err != nil {
			return err
		}
		if data.Keys, err = keys.List(provider); err != nil {
			return err
		}
	}
	return templates.ExecuteTemplate(output, string(options.Target)+".tmpl", &data)
}

func checkTarget(provider *config.Provider, options Options) error {
	target := options.Target
	needsScript := provider.Signing.IsEnabled() && provider.Signing.Scheme != config.SchemeSecureLink
	switch {
	case provider.Gate != "":
		return fmt.Errorf("provider %q runs the gate, which has its own configuration; see docs/gate.md", provider.Name)
	case needsScript && (target == Varnish || target == Fastly):
		return fmt.Errorf("provider %q has signing scheme %s, but the configuration for %s verifies only %s", provider.Name, provider.Signing.Scheme, target, config.SchemeSecureLink)
	case !needsScript && target == NginxScript:
		return fmt.Errorf("provider %q needs no script in nginx; that is for the signing schemes akamai, cloudfront and cat", provider.Name)
	case options.Origin == nil && (target == Nginx || target == Varnish):
		return fmt.Errorf("%s needs --origin, the URL of the media root", target)
	case target == Varnish && options.Origin.Scheme == "https":
		return fmt.Errorf("--origin is %s, but Varnish has no TLS; name a local proxy with http://", options.Origin)
	}
	return nil
}

var (
	// These patterns exclude the characters that a configuration would interpret.
	endpointPattern = regexp.MustCompile(`^https?://[\w.:\[\]-]+(/[\w./~-]*)?$`)
	popNamePattern  = regexp.MustCompile(`^[\w.-]+$`)
)

func parseEndpoint(text string) (endpoint, error) {
	parsed, err := url.Parse(text)
	if err != nil || !endpointPattern.MatchString(text) {
		return endpoint{}, fmt.Errorf("%q is not an http or https URL with only a host, a port and a path of letters, digits and . _ - ~ /", text)
	}
	defaultPort := map[string]string{"http": "80", "https": "443"}[parsed.Scheme]
	return endpoint{URL: parsed, PortNumber: cmp.Or(parsed.Port(), defaultPort), Directory: strings.TrimSuffix(parsed.Path, "/")}, nil
}

// listServers returns each host of the selected PoPs once. A host that several PoPs share has the name of the first.
func listServers(pops []config.Pop, options Options) (servers []server, err error) {
	for _, pop := range pops {
		if !options.selects(pop) {
			continue
		}
		if !popNamePattern.MatchString(pop.Name) {
			return nil, fmt.Errorf("PoP %q cannot be a pathway; expected a name of letters, digits and . _ -", pop.Name)
		}
		for _, pathway := range []struct{ name, baseURL string }{{pop.Name, pop.BaseURL}, {pop.GetSpareName(), pop.SpareBaseURL}} {
			if pathway.baseURL == "" {
				continue
			}
			base, err := parseEndpoint(pathway.baseURL)
			if err != nil {
				return nil, fmt.Errorf("PoP %q: %w", pop.Name, err)
			}
			if index := slices.IndexFunc(servers, func(s server) bool { return s.Host == base.Host }); index < 0 {
				servers = append(servers, server{endpoint: base, Pop: pop.Name, Pathway: pathway.name, provider: pop.Provider})
			} else if servers[index].Pop != pop.Name {
				servers[index].IsShared = true
			}
		}
	}
	if len(servers) == 0 {
		return nil, fmt.Errorf("provider %q has no %s with a base_url", options.Provider, strings.TrimSpace("PoP "+options.Pop))
	}
	return servers, nil
}

// GetListenAddress returns the port of s, and its host too if that is an IP address.
func (s server) GetListenAddress() string {
	if _, err := netip.ParseAddr(s.Hostname()); err == nil {
		return s.GetAddress()
	}
	return s.PortNumber
}

// GetAddress returns the host and the port of e.
func (e endpoint) GetAddress() string { return net.JoinHostPort(e.Hostname(), e.PortNumber) }

// UsesTLS reports whether some origin has the scheme https.
func (d *templateData) UsesTLS() bool {
	return d.Origin.Scheme == "https" || d.Playlists != nil && (d.Playlists.Standby.Scheme == "https" || d.Playlists.GetFirstEdge().Scheme == "https")
}

// HasSharedHost reports whether some server stands for several PoPs.
func (d *templateData) HasSharedHost() bool {
	return slices.ContainsFunc(d.Servers, func(s server) bool { return s.IsShared })
}

// IsSecureLink reports whether the scheme is the one that needs no script.
func (d *templateData) IsSecureLink() bool { return d.Scheme == config.SchemeSecureLink }

// FormatScriptKeys returns a JSON object with what a script needs of each key, by its identifier: the secret of secure-link,
// or else an HMAC key or a public key in hexadecimal.
func (d *templateData) FormatScriptKeys() (string, error) {
	textByID := map[string]string{}
	for _, key := range d.Keys {
		if key.RSA != nil {
			var err error
			if key.Bytes, err = x509.MarshalPKIXPublicKey(&key.RSA.PublicKey); err != nil {
				return "", err
			}
		}
		textByID[key.ID] = cmp.Or(key.Text, hex.EncodeToString(key.Bytes))
	}
	text, err := json.MarshalIndent(textByID, "", "  ")
	return string(text), err
}
