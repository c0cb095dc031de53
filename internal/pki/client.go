package pki

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

const (
	dialTimeout               = 2 * time.Second
	idleConnectionTimeout     = time.Minute
	maxIdleConnectionsPerHost = 64
)

// IsPlaintext reports whether an admin or public address serves HTTP without TLS, which only a loopback address does.
func IsPlaintext(address string) bool {
	host := getHost(address)
	return host == "localhost" || net.ParseIP(host).IsLoopback()
}

// BuildBaseURL returns the scheme and authority of a node's admin or public address.
func BuildBaseURL(address string) string {
	if IsPlaintext(address) {
		return "http://" + address
	}
	return "https://" + address
}

// getHost returns the host of a host:port address, or "" if address is empty or malformed.
func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

// NewHTTPClient returns a client that trusts the deployment's authorities and sends the token of credential with
// each request. It follows no redirect.
func NewHTTPClient(directory string, credential Credential) (*http.Client, error) {
	trusted, err := loadTrusted(directory)
	if err != nil {
		return nil, err
	}
	token, err := ReadToken(directory, credential)
	if err != nil {
		return nil, err
	}
	return &http.Client{
		Transport: bearerTransport{token: token, next: &http.Transport{
			TLSClientConfig:     &tls.Config{RootCAs: trusted},
			DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
			TLSHandshakeTimeout: dialTimeout,
			IdleConnTimeout:     idleConnectionTimeout,
			MaxIdleConnsPerHost: maxIdleConnectionsPerHost,
		}},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}, nil
}

type bearerTransport struct {
	token string
	next  http.RoundTripper
}

func (t bearerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+t.token)
	return t.next.RoundTrip(request)
}
