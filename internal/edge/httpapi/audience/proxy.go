package audience

import (
	"cmp"
	"net/http"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"kiwara.example/steer/internal/config"
)

// A forwarded host or prefix must match, so that it needs no escaping in a URL or in JSON.
var (
	hostPattern   = regexp.MustCompile(`^(?:[A-Za-z0-9._-]{1,253}|\[[0-9A-Fa-f:.]{2,45}\])(?::[0-9]{1,5})?$`)
	prefixPattern = regexp.MustCompile(`^(?:/[A-Za-z0-9._~%!$()*+=:@-]+)+$`)
)

// TrustedProxies are the prefixes of the peers whose forwarding headers are accepted. An X-Forwarded header takes
// precedence over Forwarded (RFC 7239), since most proxies write the first and pass a client's second through.
type TrustedProxies []netip.Prefix

// NewTrustedProxies parses the trusted proxies of a valid deployment.
func NewTrustedProxies(audience config.Audience) (proxies TrustedProxies) {
	for _, prefix := range audience.TrustedProxies {
		proxies = append(proxies, netip.MustParsePrefix(prefix))
	}
	return proxies
}

// Contains reports whether address is that of a trusted proxy.
func (p TrustedProxies) Contains(address netip.Addr) bool {
	return slices.ContainsFunc(p, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// IsProxied reports whether request comes from a trusted proxy.
func (p TrustedProxies) IsProxied(request *http.Request) bool {
	return len(p) > 0 && p.Contains(ParseAddress(request.RemoteAddr))
}

// FindClientAddress returns the nearest address, on the request's way here, that is not a trusted proxy. A client can
// write anything into a forwarding header, but only before the entries that the proxies append.
func (p TrustedProxies) FindClientAddress(request *http.Request) netip.Addr {
	address := ParseAddress(request.RemoteAddr)
	lines, hasAddressList := request.Header["X-Forwarded-For"]
	if !hasAddressList {
		lines = request.Header["Forwarded"]
	}
	for remaining := strings.Join(lines, ","); remaining != "" && p.Contains(address); {
		separator := strings.LastIndexByte(remaining, ',')
		entry := remaining[separator+1:]
		if !hasAddressList {
			entry = findParameter(entry, "for")
		}
		address = ParseAddress(entry)
		remaining = remaining[:max(separator, 0)]
	}
	return address
}

// ExternalBase is the part of the URL that a client requested which precedes the edge's own path. No field needs
// escaping in JSON.
type ExternalBase struct {
	// Scheme is http or https, and Host may have a port.
	Scheme, Host string
	// PathPrefix is empty, or starts with a slash and does not end with one.
	PathPrefix string
}

// FindExternalBase returns the base of request as the client sees it. The first entry of each header is that of the
// proxy which the client connected to. A malformed value is ignored.
func (p TrustedProxies) FindExternalBase(request *http.Request) ExternalBase {
	base := ExternalBase{Scheme: "http", Host: request.Host}
	if request.TLS != nil {
		base.Scheme = "https"
	}
	if !p.IsProxied(request) {
		return base
	}
	forwarded := getFirstEntry(request.Header["Forwarded"])
	switch strings.ToLower(cmp.Or(getFirstEntry(request.Header["X-Forwarded-Proto"]), findParameter(forwarded, "proto"))) {
	case "https", "wss":
		base.Scheme = "https"
	case "http", "ws":
		base.Scheme = "http"
	}
	if host := cmp.Or(getFirstEntry(request.Header["X-Forwarded-Host"]), findParameter(forwarded, "host")); host != "" && hostPattern.MatchString(host) {
		base.Host = host
	}
	// Each proxy appends the prefix that it removed.
	for prefix := range strings.SplitSeq(strings.Join(request.Header["X-Forwarded-Prefix"], ","), ",") {
		prefix = strings.TrimRight(strings.TrimSpace(prefix), "/")
		if prefix != "" && prefixPattern.MatchString(prefix) {
			base.PathPrefix += prefix
		}
	}
	return base
}

func getFirstEntry(lines []string) string {
	if len(lines) == 0 {
		return ""
	}
	entry, _, _ := strings.Cut(lines[0], ",")
	return strings.TrimSpace(entry)
}

// findParameter returns the unquoted value of name in one element of a Forwarded header, or "".
func findParameter(element, name string) string {
	for pair := range strings.SplitSeq(element, ";") {
		if key, value, _ := strings.Cut(strings.TrimSpace(pair), "="); strings.EqualFold(key, name) {
			return strings.Trim(value, `"`)
		}
	}
	return ""
}

// ParseAddress parses an address with optional brackets and port. It returns the zero address for other text.
func ParseAddress(text string) netip.Addr {
	text = strings.TrimSpace(text)
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		return withPort.Addr().Unmap()
	}
	if strings.HasPrefix(text, "[") && strings.HasSuffix(text, "]") {
		text = text[1 : len(text)-1]
	}
	address, _ := netip.ParseAddr(text)
	return address.Unmap()
}
