package upgrade

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/archive"
	"kiwara.example/steer/internal/storage/vfs"
)

// sourceFixtures were stopped in the middle of a window, with PoPs that are metered, unmetered, stuck, retired, or have only logs.
var sourceFixtures = []string{version1 + "-sources", version2 + "-sources", version3 + "-sources", version4 + "-sources"}

// runStoredLedger starts the ledger of fixture in virtual time, a second after its last record, and returns the status of its fifth round.
func runStoredLedger(t *testing.T, fixture string) ledger.WindowStatus {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(filepath.Join(fixture, "data/ledger-1"))))
	results, err := archive.Directory{FileSystem: vfs.Default, Path: directory}.Verify()
	require.NoError(t, err)
	stored := settings.NewInitial(loadDeployment(t, fixture))
	now := results[0].LastAt + clock.Second
	core, err := ledger.New(role.Environment{
		Self: "ledger-1", Incarnation: 1, StartedAt: now, Settings: stored, Logger: slog.New(slog.DiscardHandler),
		FileSystem: vfs.Default, DataDirectory: directory, Send: func(topology.NodeID, proto.Message) {},
	})
	require.NoError(t, err)
	defer func() { require.NoError(t, core.Close()) }()
	window := stored.Topology.Windows.WindowAt(now)
	for deadline, roundsLength := now+clock.Minute, clock.Millis(0); now < deadline; now += role.TickInterval {
		core.Receive(now, "pop-agent-1", &message.MeterReadings{})
		core.Tick(now)
		require.NoError(t, core.Flush(now))
		if status, hasRound := core.GetWindowStatus(window); hasRound {
			if roundsLength += role.TickInterval; roundsLength >= 5*clock.Second {
				return status
			}
		}
	}
	t.Fatal("the ledger has built no round within a minute")
	return ledger.WindowStatus{}
}

func TestWindowKeepsTheSpendThatNoMeterShows(t *testing.T) {
	for _, fixture := range sourceFixtures {
		t.Run(filepath.Base(fixture), func(t *testing.T) {
			data, err := os.ReadFile(filepath.Join(fixture, "status.json"))
			require.NoError(t, err)
			var stored struct {
				Budget struct {
					SpentDollars float64 `json:"spent_dollars"`
				}
			}
			require.NoError(t, json.Unmarshal(data, &stored))
			maxRatio := 1.25
			if fixture == version4+"-sources" {
				// Its shards' slices carry over too, and count as spent, because no shard reports here.
				maxRatio = 2.5
			}
			require.InRange(t, "spend / that in the release's last status", float64(runStoredLedger(t, fixture).Spent)/1e6/stored.Budget.SpentDollars, 1, maxRatio)
		})
	}
}
