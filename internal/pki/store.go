package pki

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/config"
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
	providerScopes map[value]Scope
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

// Reload reads the directory again. After an error the previous content stays in force.
func (s *Store) Reload() (err error) {
	loaded := &secrets{accepted: map[Credential][]value{}, keys: map[KeyPurpose][]Key{}}
	if loaded.trusted, err = loadTrusted(s.directory); err != nil {
		return err
	}
	path := buildNodePath(s.directory, s.node.Name)
	if loaded.certificate, err = loadKeyPair(path); err != nil {
		return err
	}
	if actual, expected := getIdentity(loaded.certificate.Leaf), NewIdentity(s.node); actual != expected {
		return fmt.Errorf("%s is the certificate of %v, expected %v", path, actual, expected)
	}
	for _, credential := range Credentials {
		if loaded.accepted[credential], err = readValues(buildAcceptedPath(s.directory, credential)); err != nil {
			return err
		}
	}
	if loaded.providerScopes, err = loadProviderScopes(s.directory); err != nil {
		return err
	}
	if s.node.Role == config.RoleEdge || s.node.Role == config.RolePopAgent {
		for _, purpose := range KeyPurposes {
			values, err := readValues(buildKeyPath(s.directory, purpose))
			if err != nil {
				return err
			}
			for _, secret := range values {
				loaded.keys[purpose] = append(loaded.keys[purpose], newKey(secret))
			}
		}
	}
	if previous := s.current.Load(); previous != nil {
		loaded.tlsVersion = previous.tlsVersion
		if !previous.trusted.Equal(loaded.trusted) || !previous.certificate.Leaf.Equal(loaded.certificate.Leaf) {
			loaded.tlsVersion++
		}
	}
	s.current.Store(loaded)
	return nil
}

// GetTLSVersion returns a number that increases when the node's certificate or the trusted authorities change.
func (s *Store) GetTLSVersion() uint64 { return s.current.Load().tlsVersion }

// ReloadPeriodically calls Reload every ReloadInterval until ctx is done.
func (s *Store) ReloadPeriodically(ctx context.Context, logger *slog.Logger) {
	ticker := time.NewTicker(ReloadInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			if err := s.Reload(); err != nil {
				logger.Error("reloading secrets failed; the previous ones stay in force", "error", err)
			}
		}
	}
}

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
		if current, digest := s.current.Load(), hashBearerToken(request); current.isAccepted(digest, credentials...) {
			next.ServeHTTP(writer, request)
		} else {
			current.refuseRequest(writer, digest, credentials...)
		}
	})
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
	path := filepath.Join(directory, trustedFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%w; expected the secrets directory that steer init creates", err)
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no certificate", path)
	}
	return pool, nil
}
