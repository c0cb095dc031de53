package pki

import (
	"bytes"
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"kiwara.example/steer/internal/config"
)

// RotationStep is one of the three steps that replace a secret without an outage. The changed files must reach
// every machine between two steps.
type RotationStep string

// The rotation steps, in order.
const (
	// StepAdd creates a new secret, which nodes accept but nothing uses yet.
	StepAdd RotationStep = "add"
	// StepActivate makes nodes and clients use the new secret. The old one is still accepted.
	StepActivate RotationStep = "activate"
	// StepRetire stops accepting the old secret.
	StepRetire RotationStep = "retire"
)

// RotationSteps lists the steps in order.
var RotationSteps = []RotationStep{StepAdd, StepActivate, StepRetire}

// AuthoritySecret is the name of the certificate authority among the secrets.
const AuthoritySecret = "authority"

// nextSuffix marks the file of a secret that has been added but not activated.
const nextSuffix = ".next"

// ListSecrets returns the names that Rotate accepts for directory.
func ListSecrets(directory string) ([]string, error) {
	providers, err := listProviderCredentials(directory)
	if err != nil {
		return nil, fmt.Errorf("%w; expected the secrets directory that steer init creates", err)
	}
	names := []string{AuthoritySecret}
	for _, credential := range slices.Concat(Credentials, providers) {
		names = append(names, string(credential))
	}
	for _, purpose := range KeyPurposes {
		names = append(names, string(purpose))
	}
	return names, nil
}

// rotation is the part of a rotation that depends on the kind of secret.
type rotation struct {
	// activePath is the file whose name, with nextSuffix, holds the added secret.
	activePath string
	// add writes the file with nextSuffix, and then makes nodes accept its secret.
	add func() error
	// activate runs while the file with nextSuffix exists, and removes it last.
	activate func() error
	// retire keeps only the newest secret.
	retire func() error
	// countAccepted returns the number of secrets that nodes accept.
	countAccepted func() (int, error)
}

// Rotate performs step for the named secret, and refuses a step that is out of order. The activation of a new authority
// renews the certificates as RenewCertificates does. An interrupted step can be repeated.
func Rotate(directory, secret string, step RotationStep, nodes []config.Node) error {
	names, err := ListSecrets(directory)
	if err != nil {
		return err
	}
	var r rotation
	switch {
	case !slices.Contains(names, secret):
		return fmt.Errorf("unknown secret %q, expected one of %v", secret, names)
	case secret == AuthoritySecret:
		r = newAuthorityRotation(directory, nodes)
	case slices.Contains(KeyPurposes, KeyPurpose(secret)):
		r = newKeyRotation(directory, KeyPurpose(secret))
	default:
		r = newTokenRotation(directory, Credential(secret))
	}
	expected, err := r.findNextStep()
	if err != nil {
		return err
	}
	if step != expected {
		return fmt.Errorf("the next rotation step of %s is %s, not %s", secret, expected, step)
	}
	switch step {
	case StepAdd:
		return r.add()
	case StepActivate:
		return r.activate()
	default:
		return r.retire()
	}
}

func (r rotation) findNextStep() (RotationStep, error) {
	if count, err := r.countAccepted(); err != nil || count <= 1 {
		return StepAdd, err
	}
	if _, err := os.Stat(r.activePath + nextSuffix); err == nil {
		return StepActivate, nil
	}
	return StepRetire, nil
}

func newAuthorityRotation(directory string, nodes []config.Node) rotation {
	activePath := filepath.Join(directory, authorityFile)
	trustedPath := filepath.Join(directory, trustedFile)
	return rotation{
		activePath: activePath,
		add: func() error {
			trusted, readErr := os.ReadFile(trustedPath)
			certificate, key, err := generateAuthority()
			if err = errors.Join(readErr, err); err != nil {
				return err
			}
			if err := WriteSecret(activePath+nextSuffix, slices.Concat(certificate, key)); err != nil {
				return err
			}
			return WriteSecret(trustedPath, slices.Concat(trusted, certificate))
		},
		activate: func() error {
			if err := copyDeploymentID(activePath, activePath+nextSuffix); err != nil {
				return err
			}
			if _, err := renewCertificates(directory, activePath+nextSuffix, nodes); err != nil {
				return err
			}
			return os.Rename(activePath+nextSuffix, activePath)
		},
		retire: func() error {
			authority, err := loadKeyPair(activePath)
			if err != nil {
				return err
			}
			return WriteSecret(trustedPath, encodeCertificate(authority.Leaf.Raw))
		},
		countAccepted: func() (count int, err error) {
			trusted, err := os.ReadFile(trustedPath)
			for block, rest := pem.Decode(trusted); block != nil; block, rest = pem.Decode(rest) {
				count++
			}
			return count, err
		},
	}
}

// newValueRotation rotates a list of accepted values. The added value is last until it is activated, and then first.
// isAdded reports whether a value is the one for which generate returned content.
func newValueRotation(listPath, activePath string, generate func() ([]byte, value), isAdded func(content []byte, v value) bool,
	finishActivation func() error,
) rotation {
	editList := func(edit func([]value) []value) error {
		values, err := readValues(listPath)
		if err != nil {
			return err
		}
		return writeValues(listPath, edit(values))
	}
	return rotation{
		activePath: activePath,
		add: func() error {
			content, added := generate()
			if err := WriteSecret(activePath+nextSuffix, content); err != nil {
				return err
			}
			return editList(func(values []value) []value { return append(values, added) })
		},
		activate: func() error {
			content, err := os.ReadFile(activePath + nextSuffix)
			if err != nil {
				return err
			}
			err = editList(func(values []value) []value {
				if !isAdded(content, values[0]) {
					slices.Reverse(values)
				}
				return values
			})
			if err != nil {
				return err
			}
			return finishActivation()
		},
		retire: func() error { return editList(func(values []value) []value { return values[:1] }) },
		countAccepted: func() (int, error) {
			values, err := readValues(listPath)
			return len(values), err
		},
	}
}

func newTokenRotation(directory string, credential Credential) rotation {
	tokenPath := buildTokenPath(directory, credential)
	return newValueRotation(buildAcceptedPath(directory, credential), tokenPath, generateToken,
		func(token []byte, digest value) bool { return sha256.Sum256(bytes.TrimSpace(token)) == digest },
		func() error { return os.Rename(tokenPath+nextSuffix, tokenPath) })
}

// newKeyRotation marks the added key, which is in the list itself, with a file of its ID. Earlier releases left that file empty.
func newKeyRotation(directory string, purpose KeyPurpose) rotation {
	keyPath := buildKeyPath(directory, purpose)
	formatID := func(key value) []byte { return fmt.Appendf(nil, "%08x\n", newKey(key).ID) }
	generate := func() ([]byte, value) {
		key := generateValue()
		return formatID(key), key
	}
	return newValueRotation(keyPath, keyPath, generate, func(id []byte, key value) bool { return bytes.Equal(id, formatID(key)) },
		func() error { return os.Remove(keyPath + nextSuffix) })
}
