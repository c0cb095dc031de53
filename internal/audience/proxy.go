package audience

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"kiwara.example/steer/internal/config"
)

// TrustedProxies are the prefixes of the peers whose forwarding headers are accepted.
type TrustedProxies []netip.Prefix

// NewTrustedProxies parses the trusted proxies of a valid deployment.
func NewTrustedProxies(audience config.Audience) (proxies TrustedProxies) {
	for _, prefix := range audience.TrustedProxies {
		proxies = append(proxies, netip.MustParsePrefix(prefix))
	}
	return proxies
}

func (p TrustedProxies) contains(address netip.Addr) bool {
	return slices.ContainsFunc(p, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// IsProxied reports whether request comes from a trusted proxy.
func (p TrustedProxies) IsProxied(request *http.Request) bool {
	return len(p) > 0 && p.contains(ParseAddress(request.RemoteAddr))
}

// FindClientAddress returns the nearest address, on the request's way here, that is not a trusted proxy. A client can
// write anything into X-Forwarded-For, but only before the entries that the proxies append.
func (p TrustedProxies) FindClientAddress(request *http.Request) netip.Addr {
	address := ParseAddress(request.RemoteAddr)
	forwarded := strings.Join(request.Header["X-Forwarded-For"], ",")
	for forwarded != "" && p.contains(address) {
		separator := strings.LastIndexByte(forwarded, ',')
		address, forwarded = ParseAddress(forwarded[separator+1:]), forwarded[:max(separator, 0)]
	}
	return address
}

// ParseAddress parses an address with an optional port. It returns the zero address for other text.
func ParseAddress(text string) netip.Addr {
	text = strings.TrimSpace(text)
	if withPort, err := netip.ParseAddrPort(text); err == nil {
		return withPort.Addr().Unmap()
	}
	address, _ := netip.ParseAddr(text)
	return address.Unmap()
}
