package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"os"
	"strings"
)

// value is a token's digest or a signing key.
type value = [sha256.Size]byte

// Key is an HMAC key.
type Key struct {
	// ID is derived from Secret. A signed message carries it, so that the verifier tries one key only.
	ID     uint32
	Secret []byte
}

func newKey(secret value) Key {
	digest := sha256.Sum256(secret[:])
	return Key{ID: binary.BigEndian.Uint32(digest[:]), Secret: secret[:]}
}

func generateValue() (secret value) {
	rand.Read(secret[:])
	return secret
}

// byteOrderMark starts a file that some editors have saved.
const byteOrderMark = "\ufeff"

// readValues parses a file with one hexadecimal value per line.
func readValues(path string) ([]value, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var values []value
	for index, field := range strings.Fields(strings.TrimPrefix(string(data), byteOrderMark)) {
		decoded, err := hex.DecodeString(field)
		if err != nil || len(decoded) != len(value{}) {
			return nil, fmt.Errorf("%s: entry %d is not %d hexadecimal digits", path, index+1, 2*len(value{}))
		}
		values = append(values, value(decoded))
	}
	if len(values) == 0 {
		return nil, fmt.Errorf("%s has no entry", path)
	}
	return values, nil
}

func writeValues(path string, values []value) error {
	var data []byte
	for _, entry := range values {
		data = fmt.Appendf(data, "%x\n", entry)
	}
	return WriteSecret(path, data)
}

// generateToken returns a new bearer token and its digest.
func generateToken() (token []byte, digest value) {
	text := rand.Text()
	return []byte(text + "\n"), sha256.Sum256([]byte(text))
}
