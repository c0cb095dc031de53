//go:build extended

package incident

import (
	"encoding/json"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// smallScenario has so few viewers that healthy PoPs often get a brief finding.
const smallScenario = `
warmup: 20s
conditions: {preset: field}
topology: {regions: 4, isps_per_region: 8}
audience: {peak_viewers: 3000}
budget: {window: 5m}
`

const (
	startTolerance = 15 * time.Second
	// endTolerance allows for the takeover of the headroom after a pop-agent's restart, during which joiners wait.
	endTolerance = 25 * time.Second
)

// trueIncident is an event or a fault of a scenario, in seconds. An end of 0 means that it lasts.
type trueIncident struct {
	cause      status.FindingKind
	start, end int
	// names are the failed PoPs or ISPs. They are not compared for nodes.
	names []string
}

func (e trueIncident) isDescribedBy(incident *Incident, start time.Time) bool {
	measureError := func(instant time.Time, seconds int) time.Duration {
		return (instant.Sub(start) - time.Duration(seconds)*time.Second).Abs()
	}
	return incident.Cause == e.cause && measureError(incident.StartedAt, e.start) <= startTolerance &&
		incident.IsOpen() == (e.end == 0) && (e.end == 0 || measureError(incident.EndedAt, e.end) <= endTolerance) &&
		(e.names == nil || slices.Equal(slices.Sorted(slices.Values(incident.listFailedNames())), e.names))
}

// checkLastingFaults requires that no ledger shows a lasting fault as ended, or its PoP as healthy, once it has its incident.
func checkLastingFaults(t *testing.T, elapsed time.Duration, expected []trueIncident, observers []*ledgerObserver) {
	for _, fault := range expected {
		if fault.end != 0 && elapsed > time.Duration(fault.end)*time.Second || elapsed < time.Duration(fault.start)*time.Second+90*time.Second {
			continue
		}
		for _, observer := range observers {
			for _, name := range fault.names {
				isOpen := slices.ContainsFunc(observer.listIncidents(), func(i Incident) bool { return i.IsOpen() && i.hasName(name) })
				isHealthy := slices.ContainsFunc(observer.view.Pops, func(pop status.Pop) bool { return pop.Name == name && pop.Health == status.PopHealthy })
				if !isOpen || isHealthy {
					t.Fatalf("at %v on %s: %s has an open incident: %v; is healthy: %v", elapsed, observer.process, name, isOpen, isHealthy)
				}
			}
		}
	}
}

// checkEndedFaults requires that no ledger shows the incident of a node's fault as open after that fault.
func checkEndedFaults(t *testing.T, elapsed time.Duration, expected []trueIncident, observers []*ledgerObserver) {
	for _, fault := range expected {
		if fault.cause != "node_silent" || elapsed <= time.Duration(fault.end)*time.Second+endTolerance {
			continue
		}
		fault.end = 0
		for _, observer := range observers {
			isOpen := func(i Incident) bool { return fault.isDescribedBy(&i, observer.view.Time.Add(-elapsed)) }
			if observer.node != nil && slices.ContainsFunc(observer.listIncidents(), isOpen) {
				t.Fatalf("at %v on %s: the incident from %d s is open", elapsed, observer.process, fault.start)
			}
		}
	}
}

func TestIncidentsMatchTheTrueEventsWhileNodesFail(t *testing.T) {
	brownout := []string{"bravo-r01-1"}
	for name, test := range map[string]struct {
		text     string
		expected []trueIncident
	}{
		"pop-agents die during a brownout": {`
duration: 9m
events: [{at: 50s, type: pop_capacity, pops: bravo-r01-1, factor: 0.2, silent: true}]
faults:
  - {at: 150s, for: 100s, type: kill, targets: [{role: pop-agent, count: 1, site: site-a}]}
  - {at: 330s, for: 10s, type: kill, targets: [{role: pop-agent, count: 1, site: site-a}]}
  - {at: 430s, for: 20s, type: kill, targets: [{role: pop-agent, count: all}]}`,
			[]trueIncident{{"pop_underdelivers", 50, 0, brownout}, {"node_silent", 150, 250, nil}, {"node_silent", 330, 340, nil}, {"node_silent", 430, 450, nil}}},
		"a brownout ends": {`
duration: 6m
events: [{at: 50s, for: 150s, type: pop_capacity, pops: bravo-r01-1, factor: 0.2, silent: true}]`,
			[]trueIncident{{"pop_underdelivers", 50, 200, brownout}}},
		"a loss of capacity lasts": {`
duration: 9m
events: [{at: 60s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}]`,
			[]trueIncident{{"pop_capacity_lost", 60, 0, []string{"alpha-r01-1"}}}},
		"a loss of capacity outlasts all ledgers and pop-agents": {`
duration: 5m
events: [{at: 60s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}]
faults: [{at: 160s, for: 2s, type: kill, targets: [{role: ledger, count: all}, {role: pop-agent, count: all}]}]`,
			[]trueIncident{{"pop_capacity_lost", 60, 0, []string{"alpha-r01-1"}}}},
		"every role dies during four faults": {`
duration: 13m
events:
  - {at: 60s, type: pop_capacity, pops: "bravo-r01-*", factor: 0.2, silent: true}
  - {at: 70s, type: peering, cohorts: "r02/isp001/*", pops: "alpha-*", factor: 0.1, error_rate: 0.2}
  - {at: 80s, type: pop_capacity, pops: alpha-r03-1, factor: 0.15}
  - {at: 90s, type: pop_down, pops: cobalt-r04-1}
faults:
  - {at: 160s, for: 20s, type: kill, targets: [{role: controller, leader: true}]}
  - {at: 230s, for: 30s, type: kill, targets: [{role: aggregator, count: all}]}
  - {at: 320s, for: 30s, type: kill, targets: [{role: controller, count: all}]}
  - {at: 410s, for: 30s, type: kill, targets: [{role: pop-agent, count: 1}]}
  - {at: 490s, for: 30s, type: kill, targets: [{role: edge, count: 1}]}
  - {at: 570s, for: 10s, type: kill, targets: [{role: ledger, count: all}]}
  - {at: 660s, for: 20s, type: kill, targets: [{role: pop-agent, count: all}]}`,
			// No ledger can record the time in which all of them are down.
			[]trueIncident{
				{"pop_underdelivers", 60, 0, []string{"bravo-r01-1", "bravo-r01-2", "bravo-r01-3"}}, {"peering", 70, 0, []string{"r02/isp001"}},
				{"pop_capacity_lost", 80, 0, []string{"alpha-r03-1"}}, {"pop_silent", 90, 0, []string{"cobalt-r04-1"}},
				{"node_silent", 160, 180, nil}, {"node_silent", 230, 260, nil}, {"telemetry_stale", 230, 260, nil}, {"node_silent", 320, 350, nil},
				{"node_silent", 410, 440, nil}, {"node_silent", 490, 520, nil}, {"node_silent", 660, 680, nil},
			}},
		"a ledger is cut off soon after a controller's restart": {`
duration: 5m
faults:
  - {at: 60s, for: 7s, type: kill, targets: [{role: controller, leader: true}]}
  - {at: 110s, for: 60s, type: partition, targets: [{role: ledger, count: 1, site: site-a}]}`,
			[]trueIncident{{"node_silent", 60, 67, nil}, {"node_silent", 110, 170, nil}}},
		"single nodes fail during a brownout": {`
duration: 11m
events: [{at: 50s, type: pop_capacity, pops: bravo-r01-1, factor: 0.2, silent: true}]
faults:
  - {at: 120s, for: 30s, type: kill, targets: [{role: pop-agent, count: 1, site: site-a}]}
  - {at: 220s, for: 5s, type: kill, targets: [{role: aggregator, count: 1}]}
  - {at: 290s, for: 5s, type: kill, targets: [{role: controller, leader: true}]}
  - {at: 360s, for: 60s, type: partition, targets: [{role: ledger, count: 1, site: site-a}]}
  - {at: 490s, for: 30s, type: kill, targets: [{role: aggregator, count: all}]}`,
			[]trueIncident{
				{"pop_underdelivers", 50, 0, brownout}, {"node_silent", 120, 150, nil}, {"node_silent", 220, 225, nil}, {"node_silent", 290, 295, nil},
				{"node_silent", 360, 420, nil}, {"node_silent", 490, 520, nil}, {"telemetry_stale", 490, 520, nil},
			}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse("test.yaml", []byte(smallScenario+test.text))
			require.NoError(t, err)
			s.Seed = *seed
			start, observers := observeLedgers(t, s, func(elapsed time.Duration, _ *engine.Simulation, observers []*ledgerObserver) {
				checkLastingFaults(t, elapsed, test.expected, observers)
				checkEndedFaults(t, elapsed, test.expected, observers)
			})
			for _, observer := range observers {
				requireTrueIncidents(t, observer.listIncidents(), test.expected, start)
			}
			requireSameEndedIncidents(t, observers)
		})
	}
}

func requireTrueIncidents(t *testing.T, incidents []Incident, expected []trueIncident, start time.Time) {
	for _, fault := range expected {
		if index := slices.IndexFunc(incidents, func(incident Incident) bool { return fault.isDescribedBy(&incident, start) }); index >= 0 {
			incidents = slices.Delete(incidents, index, index+1)
		} else {
			t.Errorf("no incident describes %+v", fault)
		}
	}
	for _, incident := range incidents {
		t.Errorf("no fault explains the incident from %v to %v: %s", incident.StartedAt.Sub(start), max(0, incident.EndedAt.Sub(start)), incident.Summary)
	}
	if t.Failed() {
		t.FailNow()
	}
}

func requireSameEndedIncidents(t *testing.T, observers []*ledgerObserver) {
	var accounts []string
	for _, observer := range observers {
		data, err := json.Marshal(observer.tracker.ListIncidents(func(incident *Incident) bool { return !incident.IsOpen() }))
		require.NoError(t, err)
		accounts = append(accounts, string(data))
	}
	if len(slices.Compact(accounts)) > 1 {
		t.Errorf("the ledgers differ about the ended incidents: %s", accounts)
	}
}
