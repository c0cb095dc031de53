//go:build extended

package incident

import (
	"flag"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

var audienceList = flag.String("audiences", "4000", "the comma-separated audiences of TestIncidentsMatchTheTrueEventsAtAnyAudience")

// trueEvent is an event or a fault of a scenario, in seconds.
type trueEvent struct {
	category   string
	cause      status.FindingKind
	start, end int
	// pattern matches the names of all that failed, and firstName is the one with the most viewers.
	pattern, firstName string
}

// listMismatches returns how incident, of a scenario that began at origin, differs from e.
func (e trueEvent) listMismatches(incident *Incident, origin time.Time) (mismatches []string) {
	end := origin.Add(time.Duration(e.end) * time.Second)
	if incident.Cause != e.cause {
		mismatches = append(mismatches, "the cause is "+string(incident.Cause))
	}
	// Only a retry shows that a peering is repaired. The rates of a few dozen viewers show the repair of a last mile late.
	// A failing PoP is repaired once viewers have returned to it.
	maxLateness := endTolerance
	if e.cause == "pop_failing" {
		maxLateness = 40 * time.Second
	} else if e.cause == "last_mile" && getAffectedCount(*incident) < 100 {
		maxLateness = time.Minute
	}
	isLate := e.cause != "peering" && (incident.IsOpen() || incident.EndedAt.Sub(end) > maxLateness)
	if isLate || !incident.Overlaps(end.Add(-endTolerance), time.Time{}) {
		mismatches = append(mismatches, fmt.Sprintf("it ends at %v", incident.EndedAt.Sub(origin)))
	}
	names := incident.listFailedNames()
	isWrong := func(name string) bool { isMatch, _ := path.Match(e.pattern, name); return !isMatch }
	if slices.ContainsFunc(names, isWrong) || e.firstName != "" && !slices.Contains(names, e.firstName) {
		mismatches = append(mismatches, fmt.Sprint("it names ", names))
	}
	if e.cause == "peering" || e.cause == "last_mile" {
		if change := incident.Impact.Effects.Bitrate; change == nil || change.DuringKbps >= change.BeforeKbps || change.ViewerCount == 0 {
			mismatches = append(mismatches, fmt.Sprintf("its bitrate is %+v, which is no loss", change))
		}
	}
	return mismatches
}

// checkBlamedPops requires that every finding above a notice that faults a PoP has an event of that PoP.
func checkBlamedPops(t *testing.T, elapsed time.Duration, events []trueEvent, view *status.Cluster) {
	for _, finding := range view.Findings {
		if rules[finding.Kind].category != categoryPops || finding.Severity == status.Notice || !finding.ResolvedAt.IsZero() {
			continue
		}
		isCause := func(e trueEvent) bool {
			isMatch, _ := path.Match(e.pattern, finding.Members[0].Name)
			return isMatch && strings.HasPrefix(e.category, categoryPops) && elapsed >= time.Duration(e.start)*time.Second
		}
		if !slices.ContainsFunc(events, isCause) {
			t.Fatalf("at %v, a healthy PoP has the %s finding %q", elapsed, finding.Severity, finding.Text)
		}
	}
}

// checkLastMileBlamesNoPop requires that no PoP is said to underdeliver in a region whose last mile has a finding.
func checkLastMileBlamesNoPop(t *testing.T, elapsed time.Duration, view *status.Cluster) {
	var regions []string
	for _, kind := range []status.FindingKind{"last_mile", "pop_underdelivers"} {
		for _, finding := range view.Findings {
			for _, member := range finding.Members {
				switch {
				case finding.Kind != kind || !finding.ResolvedAt.IsZero() || !member.ResolvedAt.IsZero():
				case kind == "last_mile":
					regions = append(regions, member.Region)
				case slices.Contains(regions, member.Region):
					t.Fatalf("at %v, a fault of the last mile gives a healthy PoP the finding %q", elapsed, finding.Text)
				}
			}
		}
	}
}

func compareWithTrueEvents(t *testing.T, s *scenario.Scenario, events []trueEvent) {
	origin, observers := observeLedgers(t, s, func(elapsed time.Duration, _ *engine.Simulation, observers []*ledgerObserver) {
		checkBlamedPops(t, elapsed, events, observers[0].view)
		checkLastMileBlamesNoPop(t, elapsed, observers[0].view)
	})
	incidents := observers[0].listIncidents()
	for _, event := range events {
		index := slices.IndexFunc(incidents, func(incident Incident) bool {
			return incident.Category == event.category && (incident.StartedAt.Sub(origin)-time.Duration(event.start)*time.Second).Abs() <= startTolerance
		})
		if index < 0 {
			t.Errorf("no incident describes %+v", event)
			continue
		}
		if mismatches := event.listMismatches(&incidents[index], origin); len(mismatches) > 0 {
			t.Errorf("the incident of %+v differs: %s", event, strings.Join(mismatches, "; "))
		}
		incidents = slices.Delete(incidents, index, index+1)
	}
	for _, incident := range incidents {
		t.Errorf("no event explains the incident from %v: %s", incident.StartedAt.Sub(origin), incident.Summary)
	}
}

func TestIncidentsMatchTheTrueEventsAtAnyAudience(t *testing.T) {
	t.Parallel()
	eventsByFile := map[string][]trueEvent{
		"../../../scenarios/field/peering.yaml": {
			{"peering/alpha", "peering", 100, 500, "r0[1-5]/isp00[1-3]", "r01/isp001"},
			{"last_mile", "last_mile", 200, 400, "r06/isp00[1-5]", "r06/isp001"},
			{"peering/bravo", "peering", 250, 400, "r01/isp001", "r01/isp001"},
		},
		"testdata/mixed.yaml": {
			{"last_mile", "last_mile", 70, 170, "r02/isp00[12]", "r02/isp001"},
			{"pops/bravo", "pop_underdelivers", 120, 240, "bravo-r01-*", "bravo-r01-1"},
			{categoryControlPlane, "node_silent", 310, 340, "edge-*", ""},
			{categoryControlPlane, "node_silent", 360, 385, "controller-*", ""},
			// The ledgers are cut off, so all other nodes are silent to them.
			{categoryControlPlane, "node_silent", 410, 440, "*", ""},
			{categoryPops, "pop_failing", 480, 492, "*", "alpha-r01-1"},
		},
	}
	for file, events := range eventsByFile {
		for audience := range strings.SplitSeq(*audienceList, ",") {
			t.Run(path.Base(file)+"/"+audience, func(t *testing.T) {
				t.Parallel()
				s, err := scenario.Load(file)
				require.NoError(t, err)
				s.Seed = *seed
				s.Audience.PeakViewers, err = strconv.Atoi(audience)
				require.NoError(t, err)
				compareWithTrueEvents(t, s, events)
			})
		}
	}
}
