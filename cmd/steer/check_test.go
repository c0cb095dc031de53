package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestCheckOfAHistoryWithoutRecordsFails(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "history"), 0o755))
	const runRecord = `{"type":"run","window_ms":60000,"cap_micros":1000,"ladder_kbps":[365]}` + "\n"
	require.NoError(t, os.WriteFile(filepath.Join(directory, "history", "run.jsonl"), []byte(runRecord), 0o644))
	if err := (&checkCommand{Directory: directory}).Run(); !strings.Contains(fmt.Sprint(err), "no bill record") {
		t.Errorf("the check gives the error %v, expected one about the missing records", err)
	}
}
