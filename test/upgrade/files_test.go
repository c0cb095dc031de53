package upgrade

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/storage/archive"
	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/vfs"
)

// The fixtures of the commits 977fe45, a8c4d8d, c799ea53 and 5a9f0395.
const (
	version1 = "testdata/version-1"
	version2 = "testdata/version-2"
	version3 = "testdata/version-3"
	version4 = "testdata/version-4"
	// version3Windows has many budget windows, and a snapshot of them.
	version3Windows = "testdata/version-3-windows"
	// version4Windows is only the backups of such a run.
	version4Windows = "testdata/version-4-windows"
)

// clusterFixtures have the directories and secrets of a whole cluster.
var clusterFixtures = []string{version1, version2, version3, version3Windows, version4}

func runOnFixtures(t *testing.T, check func(t *testing.T, fixture string), others ...string) {
	for _, fixture := range slices.Concat(clusterFixtures, others) {
		t.Run(filepath.Base(fixture), func(t *testing.T) { check(t, fixture) })
	}
}

func loadDeployment(t *testing.T, fixture string) *config.Deployment {
	deployment, err := config.Load(filepath.Join(fixture, "deployment.yaml"))
	require.NoError(t, err)
	return deployment
}

func openEdgeSecrets(t *testing.T, fixture, directory string) *pki.Store {
	secrets, err := pki.OpenStore(directory, topology.New(loadDeployment(t, fixture)).FindNode("edge-1").Node)
	require.NoError(t, err)
	return secrets
}

func TestStoredLogsVerifyAndReplayUnchanged(t *testing.T) {
	runOnFixtures(t, checkLogs, append([]string{version4Windows}, sourceFixtures...)...)
}

func checkLogs(t *testing.T, fixture string) {
	digests, err := os.ReadFile(filepath.Join(fixture, "replays.sha256"))
	require.NoError(t, err)
	for line := range strings.Lines(string(digests)) {
		expected, path, _ := strings.Cut(strings.TrimSpace(line), "  ")
		directory := archive.Directory{FileSystem: vfs.Default, Path: filepath.Join(fixture, path)}
		_, err := directory.Verify()
		require.NoError(t, err)
		var replay strings.Builder
		require.NoError(t, directory.Replay(&replay, archive.Selection{From: audit.Beginning, Until: audit.End}))
		digest, groupLineCount := sha256.New(), 0
		for line := range strings.Lines(replay.String()) {
			// Release 5a9f0395 stored the decisions for ceiling groups, and did not print them.
			if strings.Contains(line, `"record":{"groups":`) {
				groupLineCount++
			} else {
				digest.Write([]byte(line))
			}
		}
		if hasGroups := fixture == version4+"-sources" && strings.Contains(path, "controller"); hasGroups != (groupLineCount > 0) {
			t.Errorf("the replay of %s has %d lines of ceiling groups", path, groupLineCount)
		}
		if fmt.Sprintf("%x", digest.Sum(nil)) != expected {
			t.Errorf("%s replays differently than in its own release", path)
		}
	}
}

func TestStoredPlaybackTokensVerify(t *testing.T) { runOnFixtures(t, checkPlaybackTokens) }

func checkPlaybackTokens(t *testing.T, fixture string) {
	signer := playback.NewSigner(playback.Token, openEdgeSecrets(t, fixture, filepath.Join(fixture, "secrets")).GetKeys)
	deployed := topology.New(loadDeployment(t, fixture))
	for _, session := range []uint64{0xa1, 0xa2} {
		data, err := os.ReadFile(filepath.Join(fixture, fmt.Sprintf("session-%016x.json", session)))
		require.NoError(t, err)
		var reply struct {
			Token, Cohort, Pathway string
			ExpiresAt              clock.Millis `json:"expires_at_ms"`
		}
		require.NoError(t, json.Unmarshal(data, &reply))
		state, isValid := signer.Verify([]byte(reply.Token))
		if !isValid || state.Session != session || state.ExpiresAt != reply.ExpiresAt ||
			deployed.FormatCohort(state.Cohort) != reply.Cohort || deployed.Pops[state.Path].Name != reply.Pathway {
			t.Errorf("the token of %s gives %+v (valid: %t)", data, state, isValid)
		}
	}
}

func TestStoredSecretsKeepTheirDeploymentThroughRotations(t *testing.T) {
	runOnFixtures(t, checkRotations)
}

func checkRotations(t *testing.T, fixture string) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(fixture, "secrets"))))
	expected := openEdgeSecrets(t, fixture, directory).GetDeploymentID()
	for _, step := range slices.Repeat(pki.RotationSteps, 2) {
		require.NoError(t, pki.Rotate(directory, pki.AuthoritySecret, step, loadDeployment(t, fixture).Nodes))
		require.NoError(t, pki.IssueCertificates(directory, loadDeployment(t, fixture).Nodes))
		if actual := openEdgeSecrets(t, fixture, directory).GetDeploymentID(); actual != expected {
			t.Errorf("after the step %s, the deployment is %q, expected %q", step, actual, expected)
		}
	}
	other := t.TempDir()
	require.NoError(t, pki.Create(other, loadDeployment(t, fixture).Nodes))
	if openEdgeSecrets(t, fixture, other).GetDeploymentID() == expected {
		t.Errorf("new secrets also have the deployment %q", expected)
	}
}
