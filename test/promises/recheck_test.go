//go:build extended

package promises

import (
	"encoding/json"
	"flag"
	"os"
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

var (
	recordPath = flag.String("record", "", "record.json for TestStoredRecord")
	checkNames = flag.String("checks", "budget", "comma-separated checks for TestStoredRecord")
)

func TestStoredRecord(t *testing.T) {
	if *recordPath == "" {
		t.Skip("-record is not set")
	}
	encoded, err := os.ReadFile(*recordPath)
	require.NoError(t, err)
	var r record
	require.NoError(t, json.Unmarshal(encoded, &r))
	runChecks(t, &r, strings.Split(*checkNames, ",")...)
}
