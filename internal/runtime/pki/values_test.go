package pki

import (
	"os"
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestTokenFileMayHaveAByteOrderMark(t *testing.T) {
	directory := createDirectory(t)
	expected := readToken(t, directory, Backend)
	path := buildTokenPath(directory, Backend)
	require.NoError(t, os.WriteFile(path, []byte("\ufeff"+expected+"\r\n"), 0o600))
	if actual := readToken(t, directory, Backend); actual != expected {
		t.Errorf("the token is %q, expected %q", actual, expected)
	}
	require.NoError(t, os.WriteFile(path, []byte("\ufeff"+strings.Repeat("ab", len(value{}))), 0o600))
	_, err := readValues(path)
	require.NoError(t, err)
}
