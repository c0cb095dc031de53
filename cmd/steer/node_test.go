package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"kiwara.example/steer/internal/config/yamlfile"
	"kiwara.example/steer/internal/lab/require"
)

func TestTimeWithoutAZoneIsRefusedInANewFileAndStopsNoNode(t *testing.T) {
	stored, err := os.ReadFile("../../test/upgrade/testdata/version-1/deployment.yaml")
	require.NoError(t, err)
	flags := nodeFlags{Name: "ledger-1", Data: t.TempDir()}
	flags.Deployment = filepath.Join(t.TempDir(), "deployment.yaml")
	require.NoError(t, os.WriteFile(flags.Deployment, bytes.Replace(stored, []byte("budget:\n"), []byte("budget:\n  origin: 2027-01-09 20:30:00\n"), 1), 0o600))
	deployment, _, err := flags.loadNode()
	require.NoError(t, err)
	if expected := time.Date(2027, 1, 9, 20, 30, 0, 0, time.UTC); !deployment.Budget.Origin.Equal(expected) {
		t.Errorf("origin %v, expected %v", deployment.Budget.Origin, expected)
	}
	for name, err := range map[string]error{
		"bootstrap":      (&bootstrapCommand{nodeFlags: flags}).Run(),
		"settings check": (&settingsCheckCommand{deploymentFlags: flags.deploymentFlags}).Run(),
	} {
		if !errors.Is(err, yamlfile.ErrNoTimeZone) {
			t.Errorf("steer %s: error %v, expected %v", name, err, yamlfile.ErrNoTimeZone)
		}
	}
}

func TestBootstrapUntilCreatesAStoreOnceAndNeverLater(t *testing.T) {
	flags := nodeFlags{Name: "ledger-1", Data: t.TempDir()}
	flags.Deployment = "../../deploy/example.yaml"
	countFiles := func(until time.Time) int {
		require.NoError(t, (&bootstrapCommand{flags, until}).Run())
		entries, err := os.ReadDir(flags.Data)
		require.NoError(t, err)
		return len(entries)
	}
	later := time.Now().Add(time.Hour)
	if late, first, repeated := countFiles(time.Now().Add(-time.Second)), countFiles(later), countFiles(later); late != 0 || first == 0 || repeated != first {
		t.Errorf("the directory has %d files after a late bootstrap, %d after the first and %d after another; expected none, some and as many", late, first, repeated)
	}
}
