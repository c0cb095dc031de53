package pki

import (
	"cmp"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/gate"
)

// ReloadInterval is the longest time until a running node uses a changed file.
const ReloadInterval = 2 * time.Second

// Store is the current content of a secrets directory, as one node sees it. It is safe for concurrent use.
type Store struct {
	directory string
	node      config.Node
	current   atomic.Pointer[secrets]
}

type secrets struct {
	// tlsVersion increases when certificate or trusted changes.
	tlsVersion     uint64
	certificate    *tls.Certificate
	trusted        *x509.CertPool
	accepted       map[Credential][]value
	providers      []Credential
	providerScopes map[value]Scope
	gateKeys       map[string][]gate.Key
	keys           map[KeyPurpose][]Key
}

// OpenStore loads the files that node needs from directory.
func OpenStore(directory string, node config.Node) (*Store, error) {
	store := &Store{directory: directory, node: node}
	if err := store.Reload(); err != nil {
		return nil, err
	}
	return store, nil
}

// Reload reads the directory again. A file that cannot be loaded keeps its previous content in force and does not
// affect the others, so a retired secret is dropped whatever else is wrong.
func (s *Store) Reload() error {
	previous := cmp.Or(s.current.Load(), &secrets{})
	loaded := &secrets{tlsVersion: previous.tlsVersion, accepted: map[Credential][]value{}, keys: map[KeyPurpose][]Key{}}
	var failures []error
	trusted, err := loadTrusted(s.directory)
	loaded.trusted = selectLoaded(trusted, previous.trusted, err, &failures)
	certificate, err := s.loadCertificate()
	loaded.certificate = selectLoaded(certificate, previous.certificate, err, &failures)
	providers, err := listProviderCredentials(s.directory)
	loaded.providers = selectLoaded(providers, previous.providers, err, &failures)
	for _, credential := range slices.Concat(Credentials, loaded.providers) {
		digests, err := readValues(buildAcceptedPath(s.directory, credential))
		loaded.accepted[credential] = selectLoaded(digests, previous.accepted[credential], err, &failures)
	}
	loaded.providerScopes = loaded.buildProviderScopes()
	loaded.gateKeys = loaded.deriveGateKeys()
	if s.node.Role == config.RoleEdge || s.node.Role == config.RolePopAgent {
		for _, purpose := range KeyPurposes {
			keys, err := loadKeys(buildKeyPath(s.directory, purpose))
			loaded.keys[purpose] = selectLoaded(keys, previous.keys[purpose], err, &failures)
		}
	}
	if previous.certificate != nil && (!previous.trusted.Equal(loaded.trusted) || !previous.certificate.Leaf.Equal(loaded.certificate.Leaf)) {
		loaded.tlsVersion++
	}
	s.current.Store(loaded)
	return cmp.Or(failures...)
}

// selectLoaded returns loaded if err is nil. Otherwise it appends err to failures, and returns previous.
func selectLoaded[T any](loaded, previous T, err error, failures *[]error) T {
	if err != nil {
		*failures = append(*failures, err)
		return previous
	}
	return loaded
}

func (s *Store) loadCertificate() (*tls.Certificate, error) {
	path := buildNodePath(s.directory, NewIdentity(s.node).Name)
	certificate, err := loadKeyPair(path)
	if err != nil {
		return nil, err
	}
	if actual, expected := getIdentity(certificate.Leaf), NewIdentity(s.node); actual != expected {
		return nil, fmt.Errorf("%s is the certificate of %v, expected %v", path, actual, expected)
	}
	return certificate, nil
}

func loadKeys(path string) (keys []Key, err error) {
	values, err := readValues(path)
	for _, secret := range values {
		keys = append(keys, newKey(secret))
	}
	return keys, err
}

// GetNodeName returns the name of the node that opened the store.
func (s *Store) GetNodeName() string { return s.node.Name }

// GetDirectory returns the secrets directory.
func (s *Store) GetDirectory() string { return s.directory }

// GetTLSVersion returns a number that increases when the node's certificate or the trusted authorities change.
func (s *Store) GetTLSVersion() uint64 { return s.current.Load().tlsVersion }

// GetKeys returns the keys for purpose on an edge or pop-agent. The first signs, and all verify. Callers get them
// for each use, so that a rotation takes effect.
func (s *Store) GetKeys(purpose KeyPurpose) []Key { return s.current.Load().keys[purpose] }

// GetCertificateExpiry returns the end of the validity of the node's certificate.
func (s *Store) GetCertificateExpiry() time.Time { return s.current.Load().certificate.Leaf.NotAfter }

// ReadToken returns the current bearer token of credential, on a node that has been given it.
func (s *Store) ReadToken(credential Credential) (string, error) {
	return ReadToken(s.directory, credential)
}

// RequireToken returns a handler that calls next if the request's bearer token is valid for one of credentials. It
// answers 403 to a valid token of another kind, and 401 to any other request.
func (s *Store) RequireToken(next http.Handler, credentials ...Credential) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		current := s.current.Load()
		digest := hashBearerToken(request)
		if current.isAccepted(digest, credentials...) {
			next.ServeHTTP(writer, request)
		} else {
			current.refuseRequest(writer, digest, credentials...)
		}
	})
}

// IdentifyToken names the request's bearer token for a record: its kind, and the first 8 digits of its line in that
// kind's file of accepted digests. It returns "" for a token of none of Credentials.
func (s *Store) IdentifyToken(request *http.Request) string {
	digest := hashBearerToken(request)
	for _, credential := range Credentials {
		if s.current.Load().isAccepted(digest, credential) {
			return fmt.Sprintf("%s:%x", credential, digest[:4])
		}
	}
	return ""
}

// hashBearerToken returns the digest of the request's bearer token, or of the empty string if it has none. The timing
// of a comparison between digests reveals nothing about a token.
func hashBearerToken(request *http.Request) value {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		token = ""
	}
	return sha256.Sum256([]byte(token))
}

func (s *secrets) isAccepted(digest value, credentials ...Credential) bool {
	return slices.ContainsFunc(credentials, func(c Credential) bool { return slices.Contains(s.accepted[c], digest) })
}

func (s *secrets) refuseRequest(writer http.ResponseWriter, digest value, expected ...Credential) {
	status := http.StatusForbidden
	if _, isProvider := s.providerScopes[digest]; !isProvider && !s.isAccepted(digest, Credentials...) {
		status = http.StatusUnauthorized
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	http.Error(writer, fmt.Sprintf("the request needs a bearer token of one of the kinds %v", expected), status)
}

func loadTrusted(directory string) (*x509.CertPool, error) {
	return appendTrusted(x509.NewCertPool(), directory)
}

func appendTrusted(pool *x509.CertPool, directory string) (*x509.CertPool, error) {
	path := filepath.Join(directory, trustedFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; expected the secrets directory that steer init creates", err)
	}
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return pool, nil
}
