package pki

import (
	"cmp"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
)

const (
	authorityLifetime = 10 * 365 * 24 * time.Hour
	nodeLifetime      = 365 * 24 * time.Hour
	// backdating keeps a new certificate valid on a machine whose clock is behind.
	backdating = 24 * time.Hour
)

// Exists reports whether directory holds a deployment's secrets.
func Exists(directory string) bool {
	_, err := os.Stat(filepath.Join(directory, trustedFile))
	return err == nil
}

// Create fills a new secrets directory with an authority, a certificate for each of nodes, tokens and keys.
func Create(directory string, nodes []config.Node) error {
	if Exists(directory) {
		return fmt.Errorf("%s already holds a deployment's secrets", directory)
	}
	certificate, key, err := generateAuthority()
	if err != nil {
		return err
	}
	err = errors.Join(
		WriteSecret(filepath.Join(directory, authorityFile), slices.Concat(certificate, key)),
		WriteSecret(filepath.Join(directory, trustedFile), certificate))
	for _, credential := range Credentials {
		err = errors.Join(err, createToken(directory, credential))
	}
	for _, purpose := range KeyPurposes {
		err = errors.Join(err, writeValues(buildKeyPath(directory, purpose), []value{generateValue()}))
	}
	if err != nil {
		return err
	}
	return IssueCertificates(directory, nodes)
}

func createToken(directory string, credential Credential) error {
	token, digest := generateToken()
	if err := WriteSecret(buildTokenPath(directory, credential), token); err != nil {
		return err
	}
	return writeValues(buildAcceptedPath(directory, credential), []value{digest})
}

// IssueCertificates writes a new key and certificate for each of nodes. A certificate binds the node's name (common
// name) to its role (organizational unit), and is valid for the hosts of the node's addresses.
func IssueCertificates(directory string, nodes []config.Node) error {
	return issueCertificates(directory, filepath.Join(directory, authorityFile), buildNodeTemplates(nodes))
}

// RenewCertificates is IssueCertificates for nodes, and for every other node that has a certificate of the active authority
// in directory. It returns their number.
func RenewCertificates(directory string, nodes []config.Node) (count int, err error) {
	return renewCertificates(directory, filepath.Join(directory, authorityFile), nodes)
}

// renewCertificates includes the nodes that the deployment file omits, because one whose removal is pending still votes. The
// settings revoke a removed node by its name, whatever its certificate is.
func renewCertificates(directory, authorityPath string, nodes []config.Node) (count int, err error) {
	active, authorityErr := loadKeyPair(filepath.Join(directory, authorityFile))
	entries, err := os.ReadDir(filepath.Join(directory, nodesDirectory))
	if authorityErr != nil || err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, cmp.Or(authorityErr, err)
	}
	templates := buildNodeTemplates(nodes)
	for _, entry := range entries {
		path := filepath.Join(directory, nodesDirectory, entry.Name())
		pair, err := loadKeyPair(path)
		if err != nil || pair.Leaf.CheckSignatureFrom(active.Leaf) != nil {
			continue
		}
		identity := getIdentity(pair.Leaf)
		if path == buildNodePath(directory, identity.Name) && !slices.ContainsFunc(nodes, func(node config.Node) bool { return node.Name == identity.Name }) {
			template := buildNodeTemplate(config.Node{Name: identity.Name, Role: identity.Role})
			template.DNSNames, template.IPAddresses = pair.Leaf.DNSNames, pair.Leaf.IPAddresses
			templates = append(templates, template)
		}
	}
	return len(templates), issueCertificates(directory, authorityPath, templates)
}

// HasCertificate reports whether directory holds an unexpired certificate of its active authority for the name and role of node. It
// ignores the hosts, so that a wrong deployment file replaces no certificate in use.
func HasCertificate(directory string, node config.Node) bool {
	authority, authorityErr := loadKeyPair(filepath.Join(directory, authorityFile))
	pair, err := loadKeyPair(buildNodePath(directory, node.Name))
	if authorityErr != nil || err != nil {
		return false
	}
	actual, expected := pair.Leaf, buildNodeTemplate(node).Subject
	return actual.CheckSignatureFrom(authority.Leaf) == nil && time.Now().Before(actual.NotAfter) &&
		actual.Subject.CommonName == expected.CommonName && slices.Equal(actual.Subject.OrganizationalUnit, expected.OrganizationalUnit)
}

func issueCertificates(directory, authorityPath string, templates []*x509.Certificate) error {
	authority, err := loadKeyPair(authorityPath)
	if err != nil {
		return err
	}
	deploymentID, err := readDeploymentID(authorityPath)
	if err != nil {
		return err
	}
	for _, template := range templates {
		name := template.Subject.CommonName
		template.Subject.Organization = []string{deploymentID}
		certificate, key, err := generateCertificate(template, nodeLifetime, authority)
		if err != nil {
			return fmt.Errorf("issue the certificate of %s: %w", name, err)
		}
		if err := WriteSecret(buildNodePath(directory, name), slices.Concat(certificate, key)); err != nil {
			return err
		}
	}
	return nil
}

func buildNodeTemplates(nodes []config.Node) (templates []*x509.Certificate) {
	for _, node := range nodes {
		templates = append(templates, buildNodeTemplate(node))
	}
	return templates
}

func buildNodeTemplate(node config.Node) *x509.Certificate {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: node.Name, OrganizationalUnit: []string{string(node.Role)}},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		// A load balancer such as nginx verifies one name for all nodes of a role.
		DNSNames: []string{string(node.Role) + ".steer.internal"},
	}
	hosts := []string{getHost(node.Address), getHost(node.AdminAddress), getHost(node.PublicAddress)}
	slices.Sort(hosts)
	for _, host := range slices.Compact(hosts) {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else if host != "" {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return template
}

func generateAuthority() (certificate, key []byte, err error) {
	return generateCertificate(&x509.Certificate{
		Subject:  pkix.Name{CommonName: authorityNamePrefix + rand.Text()[:8]},
		KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true,
	}, authorityLifetime, nil)
}

// generateCertificate returns a certificate and its new key in PEM. It is self-signed if issuer is nil.
func generateCertificate(template *x509.Certificate, lifetime time.Duration, issuer *tls.Certificate) (certificate, key []byte, err error) {
	privateKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: privateKey}
	}
	template.NotBefore = time.Now().Add(-backdating)
	template.NotAfter = time.Now().Add(lifetime)
	certificate, err = x509.CreateCertificate(rand.Reader, template, issuer.Leaf, privateKey.Public(), issuer.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	key, err = x509.MarshalPKCS8PrivateKey(privateKey)
	return encodeCertificate(certificate), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// loadKeyPair reads a file that holds both a certificate and its private key.
func loadKeyPair(path string) (*tls.Certificate, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pair, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &pair, nil
}
