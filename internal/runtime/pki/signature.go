package pki

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"encoding/asn1"
	"fmt"
	"path/filepath"
)

// authoritySignature carries its certificate, because a pool of trusted authorities does not list their keys.
type authoritySignature struct {
	Certificate, Value []byte
}

// LoadSigner returns a function that signs data with the active authority of directory. Its error is fs.ErrNotExist on a
// machine without that key.
func LoadSigner(directory string) (func(data []byte) ([]byte, error), error) {
	authority, err := loadKeyPair(filepath.Join(directory, authorityFile))
	if err != nil {
		return nil, err
	}
	return func(data []byte) ([]byte, error) {
		value, err := crypto.SignMessage(authority.PrivateKey.(crypto.Signer), rand.Reader, data, crypto.SHA256)
		if err != nil {
			return nil, fmt.Errorf("sign with %s: %w", authorityFile, err)
		}
		return asn1.Marshal(authoritySignature{authority.Leaf.Raw, value})
	}, nil
}

// VerifySignature reports whether a trusted authority has made signature for data, through LoadSigner.
func (s *Store) VerifySignature(data, signature []byte) bool {
	var decoded authoritySignature
	if _, err := asn1.Unmarshal(signature, &decoded); err != nil {
		return false
	}
	authority, err := x509.ParseCertificate(decoded.Certificate)
	if err != nil || !authority.IsCA {
		return false
	}
	_, err = authority.Verify(x509.VerifyOptions{Roots: s.current.Load().trusted})
	return err == nil && authority.CheckSignature(x509.ECDSAWithSHA256, data, decoded.Value) == nil
}
