package signing

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/runtime/pki"
)

// SecretPrefix and a provider's name form the name of its keys for steer rotate.
const SecretPrefix = "signing-"

const generatedSecretBytes = 32

// CreateKeys gives a key to each of providers that signs and has none, and returns the paths of those keys.
func CreateKeys(secretsDirectory string, providers []config.Provider) (paths []string, err error) {
	for _, provider := range providers {
		directory := getKeyDirectory(secretsDirectory, provider.GetSigningLabel())
		files, err := readKeyFiles(directory)
		if !provider.Signing.IsEnabled() || len(files.listIDs()) > 0 {
			continue
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return paths, err
		}
		path, err := createKey(directory, provider.Signing.Scheme, activeFile)
		if err != nil {
			return paths, err
		}
		paths = append(paths, path)
	}
	return paths, nil
}

// createKey writes the identifier of a new key to idFile, and then the key. In that order, an interruption leaves no key that a
// rotation would take for the previous one.
func createKey(directory string, scheme config.SigningScheme, idFile string) (path string, err error) {
	secret := make([]byte, generatedSecretBytes)
	rand.Read(secret)
	content := fmt.Appendf(nil, "%x\n", secret)
	if scheme == config.SchemeCloudFront {
		key, err := rsa.GenerateKey(rand.Reader, rsaKeyBits)
		if err != nil {
			return "", err
		}
		content = pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)})
	}
	id := rand.Text()[:8]
	path = filepath.Join(directory, id+keySuffix)
	if err := pki.WriteSecret(filepath.Join(directory, idFile), []byte(id+"\n")); err != nil {
		return "", err
	}
	return path, pki.WriteSecret(path, content)
}

// Rotate performs step for the keys of the provider named name, and refuses a step that is out of order. An interrupted step can be repeated.
func Rotate(secretsDirectory string, providers []config.Provider, name string, step pki.RotationStep) error {
	index := slices.IndexFunc(providers, func(p config.Provider) bool { return p.Name == name && p.Signing.IsEnabled() })
	if index < 0 {
		return fmt.Errorf("the deployment has no provider %q with signing", name)
	}
	keys, err := ReadKeys(secretsDirectory, providers[index:index+1], nil)
	if err != nil {
		return err
	}
	provider := &providers[index]
	directory := getKeyDirectory(secretsDirectory, provider.GetSigningLabel())
	files := keys.filesByLabel[provider.GetSigningLabel()]
	if expected := files.findNextStep(); step != expected {
		return fmt.Errorf("the next rotation step of %s%s is %s, not %s", SecretPrefix, name, expected, step)
	}
	switch step {
	case pki.StepAdd:
		_, err = createKey(directory, provider.Signing.Scheme, nextFile)
	case pki.StepActivate:
		if _, err = keys.parseKey(provider, files[nextFile]); err == nil {
			err = os.Rename(filepath.Join(directory, nextFile), filepath.Join(directory, activeFile))
		}
	default:
		for name := range files {
			if name != activeFile && strings.TrimSuffix(name, keySuffix) != files[activeFile] {
				err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
			}
		}
	}
	return err
}

func (f keyFiles) findNextStep() pki.RotationStep {
	ids := f.listIDs()
	switch {
	case len(ids) == 1:
		return pki.StepAdd
	case f[nextFile] != "":
		return pki.StepActivate
	default:
		return pki.StepRetire
	}
}
