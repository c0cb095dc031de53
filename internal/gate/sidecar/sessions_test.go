package sidecar

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

// jsonState is a state file of version 1.
const jsonState = `{"Version":1}
{"Name":"00000000000000a1","Session":{"Tokens":["00000000000000a1x"],"Grant":{"Session":"00000000000000a1","Channel":"default","BucketMs":8000,` +
	`"Steps":[{"CeilingKbps":1500,"BucketKbps":1864,"UntilMs":10000},{},{"CeilingKbps":300}]},"SignedGrant":"grant","SignedAt":"2027-01-01T10:00:00.5Z",` +
	`"UnusedAdmission":{"Query":"pop=a"},"LastRequestAt":"2027-01-01T10:00:01Z","MediaBucket":{"Bits":-5,"RefilledAtMs":7},"Overhead":{"IsUnpaid":true},` +
	`"Estimates":[{"URI":"/1.m4s","Bits":8}],"EarlierSubstitutions":[{"Path":"/0.m4s","Rung":1}],` +
	`"Listings":{"/a.m3u8":{},"/b.m3u8":{"Switches":[{"CeilingKbps":700}],"Sources":{"/a.m3u8":{"Offset":3}},"Lags":{"/a.m3u8":{"EndSequence":2}}}}}}
{"Name":"00000000000000a2","Session":{}}
`

func formatSessions(t *testing.T, table *sessionTable) string {
	sessions := map[uint64]any{}
	for _, entry := range table.entries.Range {
		sessions[entry.(*session).id] = &entry.(*session).Session
	}
	text, err := json.Marshal(sessions)
	require.NoError(t, err)
	return string(text)
}

func TestSessionsOfAJSONFileSurviveASave(t *testing.T) {
	path := filepath.Join(t.TempDir(), "sessions")
	require.NoError(t, os.WriteFile(path, []byte(jsonState), 0o600))
	var upgraded, restarted sessionTable
	require.NoError(t, upgraded.load(path))
	require.NoError(t, upgraded.save(path))
	require.NoError(t, restarted.load(path))
	if expected, actual := formatSessions(t, &upgraded), formatSessions(t, &restarted); actual != expected || !strings.Contains(actual, `"Offset":3`) {
		t.Errorf("the sessions are %s, expected %s", actual, expected)
	}
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, content[:len(content)-1], 0o600))
	if err := (&sessionTable{}).load(path); err == nil {
		t.Error("a truncated file gives no error")
	}
}

func TestSavedSessionDoesNotRepeatItsFieldNames(t *testing.T) {
	var table sessionTable
	table.findOrCreate("00000000000000a1")
	table.findOrCreate("00000000000000a2")
	var content strings.Builder
	require.NoError(t, table.writeSessions(&content))
	if count := strings.Count(content.String(), "LastDownloadAt"); count != 1 {
		t.Errorf("a field's name occurs %d times, expected 1", count)
	}
}
