package pki

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"net"
	"net/http"
	"sync"
	"time"
)

const (
	dialTimeout           = 2 * time.Second
	idleConnectionTimeout = time.Minute
	// maxConnectionsPerHost keeps requests that wait for a slow node from becoming a storm of handshakes.
	maxConnectionsPerHost = 64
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
// each request. It reads both again at most every ReloadInterval, and follows no redirect.
func NewHTTPClient(directory string, credential Credential) (*http.Client, error) {
	return NewNamedHTTPClient(directory, credential, "")
}

// NewNamedHTTPClient is NewHTTPClient for servers whose certificates have serverName, unless that is "", in place of the URL's host.
func NewNamedHTTPClient(directory string, credential Credential, serverName string) (*http.Client, error) {
	return newClient(&bearerTransport{directory: directory, credential: credential, serverName: serverName, otherRoots: x509.NewCertPool()})
}

// NewPublicHTTPClient is NewHTTPClient for the address at which players reach the edges. That may have a public certificate, so the
// client also trusts the system's authorities.
func NewPublicHTTPClient(directory string, credential Credential) (*http.Client, error) {
	systemRoots, err := x509.SystemCertPool()
	if err != nil {
		return nil, err
	}
	return newClient(&bearerTransport{directory: directory, credential: credential, otherRoots: systemRoots})
}

func newClient(transport *bearerTransport) (*http.Client, error) {
	if err := transport.reload(); err != nil {
		return nil, err
	}
	return &http.Client{
		Transport:     transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}, nil
}

// NewClientConfig returns a configuration that trusts the deployment's present authorities.
func NewClientConfig(directory string) (*tls.Config, error) {
	trusted, err := loadTrusted(directory)
	return &tls.Config{RootCAs: trusted}, err
}

// GetCertificatePath returns the file with the certificate and the key of the node named name.
func GetCertificatePath(directory, name string) string { return buildNodePath(directory, name) }

type bearerTransport struct {
	directory  string
	credential Credential
	serverName string
	// otherRoots are trusted beside the deployment's authorities.
	otherRoots *x509.CertPool

	mutex    sync.Mutex
	loadedAt time.Time
	token    string
	next     *http.Transport
}

func (t *bearerTransport) reload() error {
	trusted, trustedErr := appendTrusted(t.otherRoots.Clone(), t.directory)
	token, tokenErr := ReadToken(t.directory, t.credential)
	if err := cmp.Or(trustedErr, tokenErr); err != nil {
		return err
	}
	t.loadedAt = time.Now()
	t.token = token
	if t.next == nil || !t.next.TLSClientConfig.RootCAs.Equal(trusted) {
		t.next = &http.Transport{
			TLSClientConfig:     &tls.Config{RootCAs: trusted, ServerName: t.serverName},
			DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
			TLSHandshakeTimeout: dialTimeout,
			IdleConnTimeout:     idleConnectionTimeout,
			MaxIdleConnsPerHost: maxConnectionsPerHost,
			MaxConnsPerHost:     maxConnectionsPerHost,
		}
	}
	return nil
}

func (t *bearerTransport) getCurrent() (token string, next *http.Transport, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.loadedAt) >= ReloadInterval {
		err = t.reload()
	}
	return t.token, t.next, err
}

func (t *bearerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	token, next, err := t.getCurrent()
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	request = request.Clone(request.Context())
	request.Header.Set("Authorization", "Bearer "+token)
	return next.RoundTrip(request)
}

// CloseIdleConnections implements the optional interface of http.Client.CloseIdleConnections.
func (t *bearerTransport) CloseIdleConnections() {
	_, next, _ := t.getCurrent()
	next.CloseIdleConnections()
}
