package main

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestFailedExportKeepsTheEarlierFileAndALinkIsFollowed(t *testing.T) {
	directory := t.TempDir()
	path, link := filepath.Join(directory, "event.csv"), filepath.Join(directory, "link.csv")
	require.NoError(t, os.Symlink(path, link))
	writeText := func(output, text string, failure error) error {
		return (&eventFlags{Output: output}).writeOutput(func(writer io.Writer) error {
			_, err := io.WriteString(writer, text)
			return errors.Join(err, failure)
		})
	}
	require.NoError(t, writeText(link, "whole", nil))
	writeErr := writeText(path, "part", io.ErrUnexpectedEOF)
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	if !errors.Is(writeErr, io.ErrUnexpectedEOF) || string(data) != "whole" || len(entries) != 2 {
		t.Errorf("error %v, content %q and files %v; expected the failure, the first content and two files", writeErr, data, entries)
	}
}
