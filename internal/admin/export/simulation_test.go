package export

import (
	"fmt"
	"math"
	"testing"

	"kiwara.example/steer/internal/admin/minutes"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

const outageEvent = `
topology: {regions: 2, isps_per_region: 2}
events: [{at: 70s, for: 30s, type: pop_down, pops: "alpha-*"}]
faults: [{at: 135s, for: 20s, type: kill, targets: [{role: edge, count: 1}]}]
`

// In surgeEvent, joiners wait for headroom, and one edge redirects those that wait there to its peer.
const surgeEvent = `
topology: {regions: 2, isps_per_region: 2, ramp_limit: 0.02}
events: [{at: 70s, type: surge, cohorts: "*/*/*", factor: 1.5}]
faults: [{at: 85s, for: 20s, type: partition, from: [pop-agent], targets: [{role: edge, count: 1}]}]
`

const commonFields = `
duration: 190s
warmup: 0s
conditions: {preset: field, player_shares: {module: 1}}
audience: {peak_viewers: 1500, mean_session: 10m}
budget: {window: 100s}
`

// groupFigures are sums over the viewers of one arm, region and device class.
type groupFigures struct{ viewerSeconds, stalledSeconds, playingSeconds, kilobits float64 }

func TestExportMatchesTheSimulatedViewersAndTheLedgersSpend(t *testing.T) {
	coverages, startupErrorMs := checkExport(t, outageEvent)
	if coverages[0] != 1 || coverages[1] != 1 || coverages[2] >= 1 {
		t.Errorf("coverages %v, expected only the minute of the edge's death below 1", coverages)
	}
	require.NoError(t, checkStartupError(startupErrorMs))
}

func TestExportCountsJoinersWhoWaitAtSeveralEdges(t *testing.T) {
	_, startupErrorMs := checkExport(t, surgeEvent)
	require.ExpectedFailure(t, "start-up-time-across-edges", `start-up time is off by -\d`, checkStartupError(startupErrorMs))
}

func checkStartupError(errorMs float64) error {
	if math.Abs(errorMs) > 500 {
		return fmt.Errorf("the mean start-up time is off by %.0f ms, expected at most 500", errorMs)
	}
	return nil
}

// checkExport compares the export of a simulation with its viewers and its spend. It returns the edge coverage by minute, and the
// error of the mean start-up time.
func checkExport(t *testing.T, scenarioFields string) (coverages map[int64]float64, startupErrorMs float64) {
	s, err := scenario.Parse("event.yaml", []byte(commonFields+scenarioFields))
	require.NoError(t, err)
	simulation, err := engine.New(s, engine.Options{EditDeployment: func(d *config.Deployment) {
		d.Steering = config.Steering{Mode: config.ModeCanary, CanaryShare: 0.5}
	}})
	require.NoError(t, err)
	defer simulation.Cluster.Close()
	indexed := simulation.Cluster.GetTopology()
	observer := simulation.Cluster.ListProcesses(config.RoleLedger)[0].GetNode()
	var recorder minutes.Recorder
	var recorded []minutes.Minute
	expected, actual := map[[3]string]groupFigures{}, map[[3]string]groupFigures{}
	for now := clock.Second; now <= clock.FromDuration(s.Duration); now += clock.Second {
		simulation.RunUntil(now)
		recorded = append(recorded, recorder.Record(observer.GetStatusSnapshot())...)
		simulation.Plant.VisitViewers(func(viewer plant.ViewerState) {
			if now > 3*clock.Minute {
				return
			}
			devices := indexed.Deployment.DeviceClasses
			key := [3]string{experience.NameArm(observer.Settings().IsSteered(viewer.Session)), indexed.Regions[viewer.Region].Name, devices[viewer.Cohort%len(devices)].Name}
			figures := expected[key]
			if figures.viewerSeconds++; viewer.IsStalled {
				figures.stalledSeconds++
			} else {
				figures.playingSeconds++
				figures.kilobits += float64(viewer.BitrateKbps)
			}
			expected[key] = figures
		})
	}
	event := newEvent(indexed, observer.GetStatusSnapshot().Now, recorded)
	unexported := listSpend(event, indexed, node.GetCore[*ledger.Ledger](observer))
	coverages = map[int64]float64{}
	var startCount, startupMs float64
	for _, row := range listRows(t, event) {
		amount := unexported[row.Provider]
		unexported[row.Provider] = Amount{amount.ByteCount - row.ByteCount, amount.Cost - money.Micros(row.Micros)}
		if row.SpendBasis == basisUnattributed {
			continue
		}
		coverages[(row.MinuteMs-int64(startTime))/int64(clock.Minute)] = row.EdgeCoverage
		key := [3]string{row.Arm, row.Region, row.Device}
		figures := actual[key]
		figures.viewerSeconds += float64(*row.ViewerSeconds)
		figures.stalledSeconds += float64(getOrZero(row.StalledSeconds))
		figures.playingSeconds += float64(*row.BitrateSeconds)
		figures.kilobits += getOrZero(row.MeanBitrateKbps) * float64(*row.BitrateSeconds)
		actual[key] = figures
		startCount += float64(*row.StartCount)
		startupMs += getOrZero(row.MeanStartupMs) * float64(*row.StartCount)
	}
	for provider, amount := range unexported {
		if amount != (Amount{}) {
			t.Errorf("the spend of %q differs from the ledger's by %+v", provider, amount)
		}
	}
	for key, e := range expected {
		a := actual[key]
		if math.Abs(a.viewerSeconds/e.viewerSeconds-1) > 0.04 || math.Abs(a.stalledSeconds-e.stalledSeconds) > 0.05*e.stalledSeconds+0.002*e.viewerSeconds ||
			math.Abs(a.kilobits/a.playingSeconds/(e.kilobits/e.playingSeconds)-1) > 0.04 {
			t.Errorf("%v: the export has %+v, and the simulator %+v", key, a, e)
		}
	}
	var trueCount, trueMs float64
	simulation.Plant.Finish()
	for stepCount, count := range simulation.Plant.GetTally().Joins.StartupCounts {
		trueCount += float64(count)
		trueMs += float64(count) * float64(stepCount) * float64(plant.StepMs)
	}
	t.Logf("start-up: %.0f ms of %.0f, expected %.0f ms of %.0f", startupMs/startCount, startCount, trueMs/trueCount, trueCount)
	if math.Abs(startCount/trueCount-1) > 0.2 {
		t.Error("expected the starts within 20%")
	}
	return coverages, startupMs/startCount - trueMs/trueCount
}

// listSpend gives event the spend of core, and returns its sum by provider.
func listSpend(event *Event, t *topology.Topology, core *ledger.Ledger) map[string]Amount {
	sums := map[string]Amount{}
	for _, period := range core.ListSpendPeriods(0, math.MaxInt64) {
		for provider, byteCount := range period.ProviderBytes {
			amount := Amount{byteCount, money.Micros(period.ProviderMicros[provider])}
			event.Spend = append(event.Spend, Spend{clock.Millis(period.FromMs), clock.Millis(period.UntilMs), provider, amount})
			sum := sums[t.Deployment.Providers[provider].Name]
			sum.add(amount)
			sums[t.Deployment.Providers[provider].Name] = sum
		}
	}
	return sums
}

func getOrZero[T any](pointer *T) (value T) {
	if pointer != nil {
		value = *pointer
	}
	return value
}
