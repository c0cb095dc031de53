package admin

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/minutes"
	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/vfs"
)

var (
	exportISPCount    = flag.Int("export-isps", 4, "the ISPs of TestExportSurvivesTheLossOfALedger, each of which has 6 cohorts")
	exportMinuteCount = flag.Int("export-minutes", 5, "the minutes of that test")
)

// drawMinute returns a minute of about 500 viewers per cohort, in both arms and on every provider.
func drawMinute(t *topology.Topology, start clock.Millis, random *rand.Rand) minutes.Minute {
	var cells []experience.Cell
	for region := range t.Regions {
		for index := range t.CohortsPerRegion() {
			cohort := topology.NewCohortID(topology.RegionID(region), index/len(t.Deployment.DeviceClasses), index%len(t.Deployment.DeviceClasses))
			for group := range 2 * len(t.Deployment.Providers) {
				seconds, stalled := float64(1000+random.IntN(8000)), float64(random.IntN(4)/3*random.IntN(20))
				unknown, startCount := float64(random.IntN(500)), float64(random.IntN(15))
				kilobits, assumed := (seconds-stalled-unknown)*float64(2000+random.IntN(3000))+float64(5*random.IntN(1000)), unknown*float64(2000+random.IntN(3000))
				cells = append(cells, experience.Cell{Key: experience.NewKey(cohort, 0, group/2, group%2 == 0), Totals: experience.Totals{
					seconds, seconds - unknown - float64(random.IntN(100)), stalled, seconds - stalled - unknown, kilobits, (kilobits + assumed) * 8000, assumed,
					startCount, startCount * float64(500+random.IntN(2000)),
				}})
			}
		}
	}
	return minutes.NewMinute(&message.MinuteSummary{StartMs: int64(start), PartCount: 12, Coverage: 1, ObservedShare: 1}, cells)
}

func TestSuccessorHasTheMinutesOfALedgerWhoseRemovalIsComplete(t *testing.T) {
	t.Parallel()
	o := startIdleCluster(t)
	start := minutes.Truncate(clock.FromTime(time.Now())) - clock.Hour
	o.cluster.GetProcess("ledger-1").Kill()
	store, err := minutes.OpenStore(vfs.Default, filepath.Join(o.cluster.GetDataDirectory("ledger-1"), datadir.MinuteDirectory))
	require.NoError(t, err)
	require.NoError(t, store.Write(drawMinute(topology.New(o.deployment), start, rand.New(rand.NewPCG(1, 1)))))
	require.NoError(t, o.cluster.Start("ledger-1"))
	o.waitForReplicas()
	o.findNode("ledger-1").Name = "successor"
	o.assignNewAddresses("successor")
	o.run("init")
	o.waitForCommand("settings", "apply", "--reason", "test")
	require.NoError(t, o.cluster.Start("successor"))
	o.waitForStatus("the removal is complete", func(c *status.Cluster) bool { return c.SettingsVersion == 3 })
	statusCode, reply := o.send("successor", o.readToken(pki.ReadOnly), http.MethodGet, fmt.Sprint(pathMinutes, pathMinuteSuffix, "?start_ms=", start), "")
	if statusCode != http.StatusOK {
		t.Errorf("the successor answers %d %s, expected the minute", statusCode, reply)
	}
}

// Only the first ledger has the minutes, until the others have copied them.
func TestExportSurvivesTheLossOfALedger(t *testing.T) {
	t.Parallel()
	o := startIdleCluster(t, func(d *config.Deployment) {
		d.ISPs[0] = "=1+1"
		for len(d.ISPs) < *exportISPCount {
			d.ISPs = append(d.ISPs, fmt.Sprint("isp-", len(d.ISPs)))
		}
	})
	indexed := topology.New(o.deployment)
	until := minutes.Truncate(clock.FromTime(time.Now())) - 6*24*clock.Hour
	from := until - clock.Millis(*exportMinuteCount)*clock.Minute
	o.cluster.GetProcess("ledger-1").Kill()
	store, err := minutes.OpenStore(vfs.Default, filepath.Join(o.cluster.GetDataDirectory("ledger-1"), datadir.MinuteDirectory))
	require.NoError(t, err)
	random := rand.New(rand.NewPCG(1, 1))
	var rowCount, storedBytes int
	for start := from; start < until; start += clock.Minute {
		minute := drawMinute(indexed, start, random)
		require.NoError(t, store.Write(minute))
		rowCount += int(minute.Summary.CellCount)
		storedBytes += len(minute.Encode())
	}
	require.NoError(t, o.cluster.Start("ledger-1"))
	launchertest.WaitUntil(t, "the second ledger has the oldest minute", func() bool {
		statusCode, _ := o.send("ledger-2", o.readToken(pki.ReadOnly), http.MethodGet, fmt.Sprint(pathMinutes, pathMinuteSuffix, "?start_ms=", from), "")
		return statusCode == http.StatusOK
	})
	o.cluster.GetProcess("ledger-1").Kill()
	directory := t.ArtifactDir()
	for name, command := range map[string]string{"event.csv": "export", "event.parquet": "export", "event.html": "report"} {
		path := filepath.Join(directory, name)
		launchertest.WaitUntil(t, "steer "+command+" finds a leader", func() bool {
			startedAt := time.Now()
			process := o.newCommand(command, "--from", formatTime(from.Time()), "--until", formatTime(until.Time()), "--output", path)
			output, err := process.CombinedOutput()
			t.Logf("%s: %d rows of %d stored bytes in %v and %d MiB; %s", name, rowCount, storedBytes, time.Since(startedAt),
				process.ProcessState.SysUsage().(*syscall.Rusage).Maxrss>>10, output)
			return err == nil
		})
	}
	for name, isExpected := range map[string]func(string) bool{
		"event.csv": func(text string) bool {
			return strings.Count(text, "\n") == 1+rowCount && strings.Contains(text, ",'=1+1,")
		},
		"event.parquet": func(text string) bool { return strings.HasSuffix(text, "PAR1") },
		"event.html":    func(text string) bool { return strings.Contains(text, until.Time().Format(time.DateTime)) },
	} {
		data, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		if !isExpected(string(data)) {
			t.Errorf("%s has %d bytes, and starts with %.300q", name, len(data), data)
		}
	}
	o.requireFailure("export --from 2030-06-02 --until 2030-06-01", "is not after from")
}
