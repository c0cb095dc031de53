//go:build extended

package incident

import (
	"flag"
	"math"
	"path"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/admin/timeline"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

var (
	viewerCount = flag.Int("viewers", 30_000, "the audience of each scenario")
	regionCount = flag.Int("regions", 6, "the number of regions")
	seed        = flag.Uint64("seed", 1, "the seed of each scenario")
)

var scenarioNames = []string{
	"steady", "herd", "real-traces", "silent-brownout", "provider-outage", "peering", "kickoff", "stale-controller", "budget-partition",
}

// expectation is what the simulator knows of one event or fault.
type expectation struct {
	Causes    []status.FindingKind
	StartedAt time.Time
	// AffectedCount is 0 for a fault of the control plane.
	AffectedCount int
}

func listCauses(event scenario.Event) []status.FindingKind {
	if event.Type == scenario.EventPopCapacity && event.Silent {
		return []status.FindingKind{"pop_underdelivers"}
	}
	if event.Type == scenario.EventPeering && event.Cohorts == settings.AllCohorts {
		return []status.FindingKind{"pop_failing"}
	}
	return map[scenario.EventType][]status.FindingKind{
		scenario.EventPopCapacity: {"pop_capacity_lost"}, scenario.EventPopDown: {"pop_silent", "pop_failing"},
		scenario.EventBlackhole: {"pop_failing"},
		scenario.EventPeering:   {"peering"}, scenario.EventAccess: {"last_mile"}, scenario.EventTelemetryLoss: {"telemetry_lost"},
	}[event.Type]
}

// countSelectedViewers returns the viewers in the cohorts of event or, if it names none or all, on its PoPs.
func countSelectedViewers(simulation *engine.Simulation, event scenario.Event) (count int) {
	t := simulation.Cluster.GetTopology()
	deviceCount := len(t.Deployment.DeviceClasses)
	simulation.Plant.VisitViewers(func(viewer plant.ViewerState) {
		var isSelected bool
		if event.Cohorts != "" && event.Cohorts != settings.AllCohorts {
			isSelected, _ = path.Match(event.Cohorts, t.FormatCohort(topology.NewCohortID(viewer.Region, viewer.Cohort/deviceCount, viewer.Cohort%deviceCount)))
		} else if viewer.Pop != topology.NoPop {
			isSelected, _ = path.Match(event.Pops, t.Pops[viewer.Pop].Name)
		}
		if isSelected {
			count++
		}
	})
	return count
}

// findEnd returns a time by which every event of s has begun, and every fault has ended.
func findEnd(s *scenario.Scenario) time.Duration {
	var last time.Duration
	for _, event := range s.Events {
		last = max(last, event.At)
	}
	for _, fault := range s.Faults {
		last = max(last, fault.At+fault.For)
	}
	if last == 0 {
		return s.Duration
	}
	return min(s.Duration, last+time.Minute)
}

// simulate returns one ledger's snapshot of each second, and the true faults.
func simulate(t *testing.T, name string) (snapshots []*status.Snapshot, expectations []expectation) {
	s, err := scenario.Load("../../../scenarios/" + name + ".yaml")
	require.NoError(t, err)
	s.Audience.PeakViewers = *viewerCount
	s.Topology.Regions = *regionCount
	s.Seed = *seed
	s.Topology.ISPsPerRegion = 25
	require.NoError(t, s.Validate())
	simulation, err := engine.New(s, engine.Options{})
	require.NoError(t, err)
	defer simulation.Cluster.Close()
	ledger := simulation.Cluster.ListProcesses(config.RoleLedger)[0]
	for elapsed := time.Second; elapsed <= findEnd(s); elapsed += time.Second {
		simulation.RunUntil(clock.FromDuration(elapsed))
		snapshot := ledger.GetNode().GetStatusSnapshot()
		snapshots = append(snapshots, snapshot)
		now := snapshot.Now.Time()
		for _, event := range s.Events {
			if causes := listCauses(event); event.At == elapsed && causes != nil {
				expectations = append(expectations, expectation{causes, now, countSelectedViewers(simulation, event)})
			}
		}
		if slices.ContainsFunc(s.Faults, func(fault scenario.Fault) bool { return fault.At == elapsed }) {
			expectations = append(expectations, expectation{[]status.FindingKind{"node_silent"}, now, 0})
		}
	}
	return snapshots, expectations
}

func trackIncidents(snapshots []*status.Snapshot) []Incident {
	var monitor status.Monitor
	var history timeline.Timeline
	var tracker Tracker
	for _, snapshot := range snapshots {
		cluster := monitor.Observe(snapshot)
		history.Record(cluster)
		tracker.Observe(cluster, snapshot.Settings.Topology, history.GetFrames())
	}
	return tracker.ListIncidents(func(*Incident) bool { return true })
}

// isMetBy reports whether incident has the true cause, its start within 10 s, and its viewers within 10%.
func (e expectation) isMetBy(incident Incident) bool {
	if !slices.Contains(e.Causes, incident.Cause) || incident.StartedAt.Sub(e.StartedAt).Abs() > 10*time.Second {
		return false
	}
	return math.Abs(float64(getAffectedCount(incident)-e.AffectedCount)) <= 0.1*float64(e.AffectedCount)
}

func getAffectedCount(incident Incident) int {
	if incident.Impact == nil || incident.Impact.AffectedCount == nil {
		return 0
	}
	return int(*incident.Impact.AffectedCount)
}

func TestIncidentsNameTheFaultsOfEveryScenario(t *testing.T) {
	names := []string{"demo", "field/unseen/blackhole", "field/unseen/error-storm", "field/unseen/slow-requests"}
	for _, name := range scenarioNames {
		names = append(names, name, "field/"+name)
	}
	for _, name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			snapshots, expectations := simulate(t, name)
			incidents := trackIncidents(snapshots)
			for _, incident := range incidents {
				t.Logf("%s, %d viewers: %s", incident.StartedAt.Format(time.TimeOnly), getAffectedCount(incident), incident.Summary)
			}
			for _, expected := range expectations {
				if !slices.ContainsFunc(incidents, expected.isMetBy) {
					t.Errorf("no incident matches %+v", expected)
				}
			}
			if path.Base(name) == "steady" && len(incidents) > 0 {
				t.Errorf("%d incidents, expected none", len(incidents))
			}
		})
	}
}
