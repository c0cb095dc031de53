package signing

import (
	"cmp"
	"crypto/rsa"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"kiwara.example/steer/internal/config"
)

// A provider's directory, signing/LABEL in the secrets directory, has these files.
const (
	keysDirectory = "signing"
	// keySuffix follows a key's identifier in the name of its file.
	keySuffix = ".key"
	// activeFile has the identifier of the key that signs.
	activeFile = "active"
	// nextFile has the identifier of a key that has been added but not activated.
	nextFile = "next"

	// rsaKeyBits is the only size that CloudFront takes.
	rsaKeyBits     = 2048
	minSecretBytes = 12
)

var (
	keyIDPattern = regexp.MustCompile(`^[\w-]{1,32}$`)
	// linkSecretPattern excludes the characters that nginx and VCL interpret inside quotation marks.
	linkSecretPattern = regexp.MustCompile(`^[^\s\pC"$%\\{}]+$`)
)

// Key is one of a provider's keys. It has the form that the provider's scheme uses.
type Key struct {
	ID string
	// Text is the secret of secure-link.
	Text string
	// Bytes is the HMAC key of akamai and cat.
	Bytes []byte
	// RSA is the key of cloudfront.
	RSA *rsa.PrivateKey
}

// keyFiles has the content of one provider's files, by name.
type keyFiles map[string]string

// Keys is the content of the signing keys' files at one time. It is immutable, and nil has no files.
type Keys struct {
	filesByLabel map[string]keyFiles
}

// ReadKeys reads the keys in secretsDirectory. It returns previous if nothing has changed. A provider keeps its previous files if
// its new ones would not give it an active key, as while they are being copied; the error then says why.
func ReadKeys(secretsDirectory string, providers []config.Provider, previous *Keys) (*Keys, error) {
	previous = cmp.Or(previous, &Keys{})
	entries, err := os.ReadDir(filepath.Join(secretsDirectory, keysDirectory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return previous, err
	}
	// This includes the providers of settings that have yet to arrive.
	keys := &Keys{filesByLabel: map[string]keyFiles{}}
	errorByLabel := map[string]error{}
	for _, entry := range entries {
		keys.filesByLabel[entry.Name()], errorByLabel[entry.Name()] = readKeyFiles(getKeyDirectory(secretsDirectory, entry.Name()))
	}
	var failures []error
	for _, provider := range providers {
		label := provider.GetSigningLabel()
		if !provider.Signing.IsEnabled() {
			continue
		}
		if _, err := keys.parseActive(&provider); err != nil {
			failures = append(failures, fmt.Errorf("provider %q: %w", provider.Name, cmp.Or(errorByLabel[label], err)))
			if _, err := previous.parseActive(&provider); err == nil {
				keys.filesByLabel[label] = previous.filesByLabel[label]
			}
		}
	}
	if maps.EqualFunc(keys.filesByLabel, previous.filesByLabel, maps.Equal) {
		keys = previous
	}
	return keys, errors.Join(failures...)
}

func getKeyDirectory(secretsDirectory, label string) string {
	return filepath.Join(secretsDirectory, keysDirectory, label)
}

func readKeyFiles(directory string) (keyFiles, error) {
	entries, err := os.ReadDir(directory)
	files := keyFiles{}
	for _, entry := range entries {
		if name := entry.Name(); name == activeFile || name == nextFile || strings.HasSuffix(name, keySuffix) {
			content, readErr := os.ReadFile(filepath.Join(directory, name))
			files[name] = strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
			err = cmp.Or(err, readErr)
		}
	}
	return files, err
}

func (f keyFiles) listIDs() (ids []string) {
	for _, name := range slices.Sorted(maps.Keys(f)) {
		if id, isKey := strings.CutSuffix(name, keySuffix); isKey {
			ids = append(ids, id)
		}
	}
	return ids
}

// List returns the keys that provider must accept. The first is the active one.
func (k *Keys) List(provider *config.Provider) ([]Key, error) {
	active, err := k.parseActive(provider)
	if err != nil {
		return nil, err
	}
	keys := []Key{active}
	for _, id := range k.filesByLabel[provider.GetSigningLabel()].listIDs() {
		if id != active.ID {
			key, err := k.parseKey(provider, id)
			if err != nil {
				return nil, err
			}
			keys = append(keys, key)
		}
	}
	return keys, nil
}

func (k *Keys) parseActive(provider *config.Provider) (Key, error) {
	label := provider.GetSigningLabel()
	if k == nil || k.filesByLabel[label][activeFile] == "" {
		return Key{}, fmt.Errorf("%s/%s/%s in the secrets directory is missing or empty; run steer init, and copy that directory to the edges", keysDirectory, label, activeFile)
	}
	return k.parseKey(provider, k.filesByLabel[label][activeFile])
}

// parseKey never quotes a file, because its errors reach the status.
func (k *Keys) parseKey(provider *config.Provider, id string) (key Key, err error) {
	directory := keysDirectory + "/" + provider.GetSigningLabel()
	content, found := k.filesByLabel[provider.GetSigningLabel()][id+keySuffix]
	if !found {
		return key, fmt.Errorf("%s has no file ID%s for the ID in its file %s or %s", directory, keySuffix, activeFile, nextFile)
	}
	key.ID = id
	var isValid bool
	var expected string
	switch provider.Signing.Scheme {
	case config.SchemeSecureLink:
		key.Text = content
		isValid = len(content) >= minSecretBytes && linkSecretPattern.MatchString(content)
		expected = fmt.Sprintf(`at least %d characters, without a space or any of " $ %% \ { }`, minSecretBytes)
	case config.SchemeCloudFront:
		key.RSA = parseRSAKey(content)
		isValid = key.RSA != nil && key.RSA.N.BitLen() == rsaKeyBits
		expected = fmt.Sprintf("an unencrypted RSA private key of %d bits in PEM", rsaKeyBits)
	default:
		key.Bytes, err = hex.DecodeString(content)
		isValid = err == nil && len(key.Bytes) >= minSecretBytes
		expected = fmt.Sprintf("an even number of hexadecimal digits, at least %d", 2*minSecretBytes)
	}
	switch {
	case !keyIDPattern.MatchString(id):
		return key, fmt.Errorf("%s/%s%s is not named by 1 to 32 letters, digits, _ and -", directory, id, keySuffix)
	case !isValid:
		return key, fmt.Errorf("%s/%s%s is not a key of scheme %s; expected %s", directory, id, keySuffix, provider.Signing.Scheme, expected)
	}
	return key, nil
}

// parseRSAKey takes PKCS #1 and PKCS #8, which OpenSSL 1 and 3 write. It returns nil for anything else.
func parseRSAKey(text string) *rsa.PrivateKey {
	block, _ := pem.Decode([]byte(text))
	if block == nil {
		return nil
	}
	if key, err := x509.ParsePKCS1PrivateKey(block.Bytes); err == nil {
		return key
	}
	parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
	key, _ := parsed.(*rsa.PrivateKey)
	return key
}
