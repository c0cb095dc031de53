package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync"
	"time"

	"kiwara.example/steer/internal/config"
)

// Identity is what a node's certificate proves.
type Identity struct {
	Name string
	Role config.Role
}

// NewIdentity returns the identity that the certificate of node must have. The members of a pool share that of the pool.
func NewIdentity(node config.Node) Identity {
	entry, _ := config.SplitMemberName(node.Name)
	return Identity{Name: entry, Role: node.Role}
}

func (i Identity) String() string { return fmt.Sprintf("%s %q", i.Role, i.Name) }

func getIdentity(certificate *x509.Certificate) Identity {
	subject := certificate.Subject
	return Identity{Name: subject.CommonName, Role: config.Role(strings.Join(subject.OrganizationalUnit, ","))}
}

// VerifyPeer returns the identity of a connection's peer if a currently trusted authority signed its certificate for this
// deployment.
func (s *Store) VerifyPeer(state tls.ConnectionState) (Identity, error) {
	if len(state.PeerCertificates) == 0 {
		return Identity{}, errors.New("the peer presented no certificate")
	}
	certificate := state.PeerCertificates[0]
	if _, err := certificate.Verify(x509.VerifyOptions{Roots: s.current.Load().trusted}); err != nil {
		return Identity{}, err
	}
	if actual, expected := getDeploymentID(certificate), s.GetDeploymentID(); actual != expected {
		return Identity{}, fmt.Errorf("the peer belongs to deployment %s, expected %s", actual, expected)
	}
	return getIdentity(certificate), nil
}

// NewServerConfig returns a configuration that presents the node's current certificate.
func (s *Store) NewServerConfig() *tls.Config {
	return &tls.Config{
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return s.current.Load().certificate, nil },
	}
}

// NewPeerServerConfig returns the configuration that accepts other nodes with mutual TLS.
func (s *Store) NewPeerServerConfig() *tls.Config {
	configuration := s.NewServerConfig()
	configuration.MinVersion = tls.VersionTLS13
	configuration.ClientAuth = tls.RequireAnyClientCert
	configuration.VerifyConnection = func(state tls.ConnectionState) error {
		_, err := s.VerifyPeer(state)
		return err
	}
	return configuration
}

// NewPeerClientConfig returns the configuration that connects to the node expected with mutual TLS.
func (s *Store) NewPeerClientConfig(expected Identity) *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		// VerifyConnection replaces the built-in check, which uses fixed authorities and host names.
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) error {
			actual, err := s.VerifyPeer(state)
			if err == nil && actual != expected {
				return fmt.Errorf("the peer is %v, expected %v", actual, expected)
			}
			return err
		},
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return s.current.Load().certificate, nil
		},
	}
}

// KeyPairFiles are the PEM files of a certificate chain and its private key, such as those from a public authority.
type KeyPairFiles struct {
	// KeyFile is "" if CertificateFile also holds the key.
	CertificateFile, KeyFile string
}

func (f KeyPairFiles) load() (*tls.Certificate, error) {
	if f.KeyFile == "" {
		return loadKeyPair(f.CertificateFile)
	}
	pair, err := tls.LoadX509KeyPair(f.CertificateFile, f.KeyFile)
	if err != nil {
		return nil, fmt.Errorf("%s and %s: %w", f.CertificateFile, f.KeyFile, err)
	}
	return &pair, nil
}

// ReadExpiry returns when the certificate expires.
func (f KeyPairFiles) ReadExpiry() (time.Time, error) {
	certificate, err := f.load()
	if err != nil {
		return time.Time{}, err
	}
	return certificate.Leaf.NotAfter, nil
}

// NewServerConfig returns a configuration that presents the certificate. It reads the files again at most every ReloadInterval.
func (f KeyPairFiles) NewServerConfig(logger *slog.Logger) (*tls.Config, error) {
	certificate, err := f.load()
	if err != nil {
		return nil, err
	}
	var mutex sync.Mutex
	loadedAt := time.Now()
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(loadedAt) >= ReloadInterval {
			loadedAt = time.Now()
			if reloaded, err := f.load(); err == nil {
				certificate = reloaded
			} else {
				logger.Error("reloading the public certificate failed; the previous one stays in force", "error", err)
			}
		}
		return certificate, nil
	}}, nil
}
