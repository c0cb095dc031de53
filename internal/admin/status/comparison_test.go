package status

import (
	"math"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
)

// setSteeredArm makes the first edge report counts as the steered arm of a canary of one half.
func (f *fixture) setSteeredArm(counts *message.Headcount) {
	var arm experience.Arm
	bitrateCount := counts.ViewerCount - counts.StalledCount - counts.UnknownBitrateCount
	for id := range counts.ViewerCount {
		session := nodestatus.Session{ID: uint64(id), HasState: true, IsStalled: id >= counts.ViewerCount-counts.StalledCount}
		if id < bitrateCount {
			session.BitrateKbps = uint16(counts.BitrateSumKbps / bitrateCount)
		}
		arm.AddSession(&session, 8000)
	}
	f.getFirstStatus(config.RoleEdge).Edge = &message.EdgeStatus{Steered: counts, Arms: &message.ArmSamples{CanaryShare: 0.5, Steered: arm.Encode()}}
}

func TestComparisonSurvivesARestartAndAChangeOfMode(t *testing.T) {
	f := newFixture(t)
	steering := &f.Settings.Topology.Deployment.Steering
	*steering = config.Steering{Mode: config.ModeCanary, CanaryShare: 0.5}
	f.setSteeredArm(&message.Headcount{ViewerCount: 3600, StalledCount: 900, BitrateSumKbps: 2700 * 2000})
	since := f.advanceSeconds(101).Comparison.Since
	stored := f.monitor.ListComparisons()
	f.monitor = Monitor{}
	f.advanceSeconds(2)
	f.monitor.MergeComparisons(stored)
	f.advanceSeconds(8)
	*steering = config.Steering{Mode: config.ModeActive}
	cluster := f.advanceSeconds(5)
	if cluster.Comparison != nil || len(cluster.EarlierComparisons) != 1 {
		t.Fatalf("comparison %+v and earlier ones %+v, expected one earlier one", cluster.Comparison, cluster.EarlierComparisons)
	}
	period := cluster.EarlierComparisons[0]
	o := period.Steered
	if !period.Since.Equal(since) || max(math.Abs(o.ViewerHours-110), math.Abs(o.StallRatio-0.25), math.Abs(o.MeanBitrateKbps-2000)) > 1e-6 {
		t.Errorf("period %+v, expected 110 viewer-hours at 2000 kbit/s, a quarter of them stalled, since %v", period, since)
	}
}

func (f *fixture) setSteering(t *testing.T, steering config.Steering) {
	draft, err := settings.NewDraft(f.Settings, f.Now, "test", "test")
	require.NoError(t, err)
	draft.Deployment.Steering = steering
	_, f.Settings, err = draft.Build()
	require.NoError(t, err)
}

func TestLedgerThatMissedTwoChangesOfModeKeepsTheirPeriodsApart(t *testing.T) {
	f := newFixture(t)
	canary := config.Steering{Mode: config.ModeCanary, CanaryShare: 0.5}
	steered := &message.Headcount{ViewerCount: 1, BitrateSumKbps: 6000}
	f.setSteeredArm(steered)
	f.setSteering(t, canary)
	f.advanceSeconds(100)
	stored := f.monitor.ListComparisons()
	f.setSteering(t, config.Steering{Mode: config.ModeActive})
	f.advanceSeconds(2)
	f.setSteering(t, canary)
	steered.BitrateSumKbps = 730
	f.setSteeredArm(steered)
	since := f.advanceSeconds(30).Comparison.Since
	var restarted Monitor
	restarted.MergeComparisons(stored)
	restarted.Observe(f.Snapshot)
	f.monitor.MergeComparisons(restarted.ListComparisons())
	restarted.MergeComparisons(f.monitor.ListComparisons())
	for _, cluster := range []*Cluster{f.advanceSeconds(1), restarted.Observe(f.Snapshot)} {
		current, earlier := cluster.Comparison, cluster.EarlierComparisons
		if !current.Since.Equal(since) || math.Abs(current.Steered.MeanBitrateKbps-730) > 1e-6 || len(earlier) != 1 || !earlier[0].Until.Before(since) {
			t.Errorf("comparison %+v and earlier ones %+v, expected 730 kbit/s since %v, and one period before it", current, earlier, since)
		}
	}
}

func TestComparisonOmitsABitrateThatFewViewersReport(t *testing.T) {
	f := newFixture(t)
	f.setSteering(t, config.Steering{Mode: config.ModeCanary, CanaryShare: 0.5})
	steered := &message.Headcount{ViewerCount: 64, UnknownBitrateCount: 60, BitrateSumKbps: 4 * 301, SpendRate: 1000}
	f.setSteeredArm(steered)
	o := f.advanceSeconds(101).Comparison.Steered
	if o.MeanBitrateKbps != 0 || o.DollarsPerViewerHour != 0 || math.Round(o.MeanViewerCount) != 64 || math.Abs(o.BitrateViewerHours/o.ViewerHours-4.0/64) > 1e-6 {
		t.Errorf("outcome %+v, expected 64 viewers, 4 of them with a bitrate, and no mean", o)
	}
	steered.UnknownBitrateCount, steered.BitrateSumKbps = 0, 64*1000
	f.setSteeredArm(steered)
	const expectedKbps = (4*301 + 64*1000) / 68.0
	if o := f.advanceSeconds(100).Comparison.Steered; math.Abs(o.MeanBitrateKbps-expectedKbps) > 1e-6 {
		t.Errorf("outcome %+v, expected the mean of all reports, %.0f kbit/s", o, expectedKbps)
	}
}
