package vfs

import (
	"os"
	"path/filepath"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestLockIsExclusiveUntilClosed(t *testing.T) {
	name := filepath.Join(t.TempDir(), "lock")
	lock, err := Default.Lock(name)
	require.NoError(t, err)
	if _, err := Default.Lock(name); err == nil {
		t.Error("a second lock succeeded")
	}
	require.NoError(t, lock.Close())
	lock, err = Default.Lock(name)
	require.NoError(t, err)
	require.NoError(t, lock.Close())
}

func TestCreateLeavesTheContentToAnOpenReader(t *testing.T) {
	path := filepath.Join(t.TempDir(), "tail")
	require.NoError(t, os.WriteFile(path, []byte("old"), 0o600))
	reader, err := Default.Open(path)
	require.NoError(t, err)
	defer reader.Close()
	created, err := Default.Create(path)
	require.NoError(t, err)
	require.NoError(t, created.Close())
	content := make([]byte, 3)
	if _, err := reader.ReadAt(content, 0); err != nil || string(content) != "old" {
		t.Errorf("the reader has %q with the error %v, expected the earlier content", content, err)
	}
}
