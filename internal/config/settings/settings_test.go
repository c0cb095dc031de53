package settings

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

const startTime = 1000 * clock.Hour

func newHistory(t *testing.T) *History {
	t.Helper()
	deployment, err := config.Load("../testdata/deployment.yaml")
	require.NoError(t, err)
	first, err := NewInitial(deployment).BuildFirstVersion(startTime)
	require.NoError(t, err)
	history := &History{}
	_, err = history.Apply(first)
	require.NoError(t, err)
	return history
}

func commitChange(history *History, edit func(*Draft) error) error {
	draft, err := NewDraft(history.GetCurrent(), startTime, "ana", "test")
	if err != nil {
		return err
	}
	if err := edit(draft); err != nil {
		return err
	}
	encoded, _, err := draft.Build()
	if err != nil {
		return err
	}
	_, err = history.Apply(encoded)
	return err
}

func addOverride(history *History, definition *message.Override) error {
	return commitChange(history, func(d *Draft) error { return d.AddOverride(definition, clock.Minute) })
}

func editDeployment(history *History, edit func(*config.Deployment)) error {
	return commitChange(history, func(d *Draft) error { edit(d.Deployment); return nil })
}

func listAllowedPops(s *Settings, now clock.Millis, cohortName string) string {
	cohort, _ := s.Topology.FindCohort(cohortName)
	var names []string
	for id, pop := range s.Topology.Pops {
		if s.IsPopAllowed(now, cohort, topology.PopID(id)) {
			names = append(names, pop.Name)
		}
	}
	return strings.Join(names, " ")
}

func TestOverridesCombineAndExpire(t *testing.T) {
	history := newHistory(t)
	for _, definition := range []*message.Override{
		{Kind: KindDrain, Cohorts: AllCohorts, Provider: "alpha"},
		{Kind: KindForbid, Cohorts: "north/cablecom/*", Pops: []string{"bravo-n*"}},
		{Kind: KindPin, Cohorts: "south/*/tv", Pops: []string{"*-south"}},
		{Kind: KindLimit, Cohorts: "south/*/*", CeilingKbps: 3000},
		{Kind: KindLimit, Cohorts: "*/*/tv", CeilingKbps: 4500},
	} {
		require.NoError(t, addOverride(history, definition))
	}
	s := history.GetCurrent()
	for name, expected := range map[string]struct {
		pops  string
		limit uint32
	}{
		"north/fibernet/tv":     {"bravo-north bravo-south cobalt-north", 4500},
		"north/cablecom/mobile": {"bravo-south cobalt-north", math.MaxUint32},
		"south/other/tv":        {"bravo-south", 3000},
	} {
		cohort, _ := s.Topology.FindCohort(name)
		pops := listAllowedPops(s, startTime, name)
		limit := s.GetCeilingLimit(startTime, cohort)
		if pops != expected.pops || limit != expected.limit {
			t.Errorf("%s: PoPs %q, limit %d; expected %+v", name, pops, limit, expected)
		}
		expiry := startTime + clock.Minute
		if len(strings.Fields(listAllowedPops(s, expiry, name))) != 5 || s.GetCeilingLimit(expiry, cohort) != math.MaxUint32 {
			t.Errorf("%s: an override applies at its expiry", name)
		}
	}
	queryAll := func() {
		_ = s.IsPopAllowed(startTime, 0, 2)
		_ = s.GetCeilingLimit(startTime, 0)
		_ = s.IsSteered(7)
	}
	if count := testing.AllocsPerRun(10, queryAll); count != 0 {
		t.Errorf("the queries allocate %v times", count)
	}

	require.NoError(t, commitChange(history, func(d *Draft) error { return d.RemoveOverride(2) }))
	if pops := listAllowedPops(history.GetCurrent(), startTime, "south/other/tv"); pops != "alpha-south bravo-south" {
		t.Errorf("after undoing the drain, allowed PoPs are %q", pops)
	}
}

func TestInvalidOverridesAreRefused(t *testing.T) {
	history := newHistory(t)
	for expected, definition := range map[string]*message.Override{
		"no allowed PoP":         {Kind: KindDrain, Cohorts: AllCohorts, Pops: []string{"*"}},
		`no PoP matches "x"`:     {Kind: KindDrain, Cohorts: AllCohorts, Pops: []string{"alpha-*", "x"}},
		`provider "delta"`:       {Kind: KindDrain, Cohorts: AllCohorts, Provider: "delta"},
		"use kind forbid":        {Kind: KindDrain, Cohorts: "north/*/*", Provider: "alpha"},
		"REGION/ISP/DEVICE":      {Kind: KindPin, Cohorts: "north", Provider: "alpha"},
		`no ISP matches "nope"`:  {Kind: KindLimit, Cohorts: "*/nope/*", CeilingKbps: 1},
		"syntax error":           {Kind: KindForbid, Cohorts: "[/*/*", Provider: "alpha"},
		"requires ceiling_kbps":  {Kind: KindLimit, Cohorts: AllCohorts},
		"requires pops or":       {Kind: KindPin, Cohorts: AllCohorts},
		"is not one of drain, f": {Kind: "evict", Cohorts: AllCohorts},
	} {
		if err := addOverride(history, definition); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%v: error %v, expected %q", definition, err, expected)
		}
	}
}

func TestCanaryShareIsAccurateAndNested(t *testing.T) {
	history := newHistory(t)
	const sessionCount = 100_000
	wasSteered := make([]bool, sessionCount)
	for _, steering := range []config.Steering{{Mode: config.ModeShadow}, {Mode: config.ModeCanary, CanaryShare: 0.05},
		{Mode: config.ModeCanary, CanaryShare: 0.5}, {Mode: config.ModeActive}} {
		require.NoError(t, editDeployment(history, func(d *config.Deployment) { d.Steering = steering }))
		expected := steering.CanaryShare
		steeredCount := 0.0
		if steering.Mode == config.ModeActive {
			expected = 1
		}
		for session := range wasSteered {
			isSteered := history.GetCurrent().IsSteered(uint64(session) << 8)
			if wasSteered[session] && !isSteered {
				t.Fatalf("%+v: session %d left the canary", steering, session)
			}
			wasSteered[session] = isSteered
			if isSteered {
				steeredCount++
			}
		}
		if math.Abs(steeredCount/sessionCount-expected) > 0.005 {
			t.Errorf("%+v: steered share %v", steering, steeredCount/sessionCount)
		}
	}
}

func TestScheduledCapStartsWithTheNextWholeWindow(t *testing.T) {
	history := newHistory(t)
	require.NoError(t, editDeployment(history, func(d *config.Deployment) {
		d.Budget.Next = &config.ScheduledCap{From: startTime.Time().Add(time.Minute), CapDollars: 450}
	}))
	for window, expected := range map[topology.BudgetWindow][2]money.Micros{1000: {900e6, 800e6}, 1001: {450e6, 450e6}} {
		if limit, target := history.GetCurrent().GetCap(window); [2]money.Micros{limit, target} != expected {
			t.Errorf("window %d: cap %d, target %d, expected %v", window, limit, target, expected)
		}
	}
}

func TestRollBackRetiresAddedPopsAndKeepsNodes(t *testing.T) {
	history := newHistory(t)
	first := history.GetCurrentMessage()
	require.NoError(t, editDeployment(history, func(d *config.Deployment) {
		d.Budget.CapDollars = 1000
		d.Providers[0].PricePerGB = 0.003
		d.ISPs = append(d.ISPs, "satellite")
		d.Pops = append(d.Pops, config.Pop{Name: "cobalt-south", Provider: "cobalt", Region: "south"})
		agent := &d.Nodes[len(d.Nodes)-1]
		agent.Pops = append(agent.Pops, "cobalt-south")
	}))
	expected := []string{"budget.cap_dollars: 900 -> 1000", "isps.satellite: added", "nodes.agent-2.pops.cobalt-south: added",
		"pops.cobalt-south: added", "providers.alpha.price_per_gb: 0.002 -> 0.003"}
	if actual := history.GetCurrentMessage().Changes; !slices.Equal(actual, expected) {
		t.Errorf("changes %q, expected %q", actual, expected)
	}
	require.NoError(t, commitChange(history, func(d *Draft) error { return d.RollBack(first) }))
	expected = []string{"budget.cap_dollars: 1000 -> 900", "pops.cobalt-south.retired: unset -> true",
		"providers.alpha.price_per_gb: 0.003 -> 0.002"}
	if actual := history.GetCurrentMessage().Changes; !slices.Equal(actual, expected) {
		t.Errorf("changes %q, expected %q", actual, expected)
	}
	if pops := listAllowedPops(history.GetCurrent(), startTime, "south/satellite/tv"); strings.Contains(pops, "cobalt-south") {
		t.Errorf("the retired PoP is allowed: %s", pops)
	}
}

func TestReplacingAMajorityOfReplicasIsRefused(t *testing.T) {
	for _, firstIndex := range []int{0, 3} {
		history := newHistory(t)
		err := editDeployment(history, func(d *config.Deployment) { d.Nodes[firstIndex].Name, d.Nodes[firstIndex+1].Name = "x", "y" })
		if err == nil || !strings.Contains(err.Error(), "no majority") {
			t.Errorf("replacing two nodes from index %d: error %v", firstIndex, err)
		}
		require.NoError(t, editDeployment(history, func(d *config.Deployment) { d.Nodes[firstIndex].Name = "x" }))
	}
}

func TestHistoryIsACompareAndSetWithBoundedRetention(t *testing.T) {
	history := newHistory(t)
	for index := range retainedVersionCount + 5 {
		require.NoError(t, editDeployment(history, func(d *config.Deployment) { d.Budget.CapDollars = float64(1000 + index) }))
	}
	if _, err := history.Apply(history.GetCurrentMessage()); !errors.Is(err, ErrVersionConflict) {
		t.Errorf("applying a version twice: error %v", err)
	}
	var restored History
	require.NoError(t, restored.Restore(history.Snapshot()))
	count := len(restored.Snapshot().Versions)
	version := restored.GetCurrent().Version
	if count != retainedVersionCount ||
		version != retainedVersionCount+6 {
		t.Errorf("restored %d versions up to %d", count, version)
	}
}

func TestApplyingAFileKeepsWhatCommandsChangedUnlessTheFileChangesIt(t *testing.T) {
	history := newHistory(t)
	require.NoError(t, commitChange(history, func(d *Draft) error {
		d.SetCap(450, nil, false)
		d.Deployment.Steering.Mode = config.ModeActive
		return nil
	}))
	for _, step := range []struct{ fileCap, expectedCap, expectedTarget float64 }{{900, 450, 400}, {1000, 1000, 800}} {
		file, err := config.Load("../testdata/deployment.yaml")
		require.NoError(t, err)
		file.Budget.CapDollars = step.fileCap
		require.NoError(t, commitChange(history, func(d *Draft) error { d.ApplyFile(file); return nil }))
		if actual := history.GetCurrent().Topology.Deployment; actual.Budget.CapDollars != step.expectedCap ||
			actual.Budget.TargetDollars != step.expectedTarget || actual.Steering.Mode != config.ModeActive {
			t.Errorf("%+v: budget %+v, steering %+v", step, actual.Budget, actual.Steering)
		}
	}
}

func TestSetCapReplacesAScheduledCapThatHasBegun(t *testing.T) {
	history := newHistory(t)
	require.NoError(t, commitChange(history, func(d *Draft) error { d.SetCap(450, nil, true); return nil }))
	draft, err := NewDraft(history.GetCurrent(), startTime+clock.Hour, "ana", "extra time")
	require.NoError(t, err)
	draft.SetCap(900, nil, true)
	_, next, err := draft.Build()
	require.NoError(t, err)
	for window, expected := range map[topology.BudgetWindow]money.Micros{1001: 450e6, 1002: 900e6} {
		if limit, _ := next.GetCap(window); limit != expected {
			t.Errorf("window %d: cap %d, expected %d", window, limit, expected)
		}
	}
}

func TestRollBackKeepsAddedChannelsAndDeviceClasses(t *testing.T) {
	history := newHistory(t)
	first := history.GetCurrentMessage()
	require.NoError(t, editDeployment(history, func(d *config.Deployment) {
		d.Budget.CapDollars = 1000
		d.Channels = []config.Channel{{Name: "news", LadderKbps: []int{400}}}
		d.DeviceClasses = append(d.DeviceClasses, config.DeviceClass{Name: "headset", MaxKbps: 9000})
	}))
	require.NoError(t, commitChange(history, func(d *Draft) error { return d.RollBack(first) }))
	if actual := history.GetCurrentMessage().Changes; !slices.Equal(actual, []string{"budget.cap_dollars: 1000 -> 900"}) {
		t.Errorf("changes %q, expected only that of the cap", actual)
	}
}
