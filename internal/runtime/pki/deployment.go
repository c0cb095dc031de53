package pki

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"slices"
	"strings"
)

// A deployment's identifier is the random part of its first authority's name. A node's certificate has it as the
// subject's organization, and a later authority's file has it in a PEM block of deploymentBlockType.
const (
	authorityNamePrefix = "steer authority "
	deploymentBlockType = "STEER DEPLOYMENT"
)

// GetDeploymentID returns the identifier that all nodes of the deployment share. No rotation changes it.
func (s *Store) GetDeploymentID() string { return getDeploymentID(s.current.Load().certificate.Leaf) }

// getDeploymentID also accepts a node's certificate of format version 1, which has no organization.
func getDeploymentID(certificate *x509.Certificate) string {
	if organizations := certificate.Subject.Organization; len(organizations) > 0 {
		return organizations[0]
	}
	return strings.TrimPrefix(certificate.Issuer.CommonName, authorityNamePrefix)
}

// readDeploymentID returns the identifier that the authority in the file at path puts in its certificates.
func readDeploymentID(path string) (string, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == deploymentBlockType {
			return string(block.Bytes), nil
		}
	}
	authority, err := loadKeyPair(path)
	if err != nil {
		return "", err
	}
	return getDeploymentID(authority.Leaf), nil
}

// copyDeploymentID makes the authority at nextPath continue the deployment of the one at activePath.
func copyDeploymentID(activePath, nextPath string) error {
	id, err := readDeploymentID(activePath)
	if err != nil {
		return err
	}
	data, err := os.ReadFile(nextPath)
	if err != nil {
		return err
	}
	return WriteSecret(nextPath, slices.Concat(data, pem.EncodeToMemory(&pem.Block{Type: deploymentBlockType, Bytes: []byte(id)})))
}
