package settings_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

type draftEdit func(*settings.Draft) error

func editDeployment(edit func(*config.Deployment)) draftEdit {
	return func(draft *settings.Draft) error { edit(draft.Deployment); return nil }
}

func editCap(dollars float64) draftEdit {
	return func(draft *settings.Draft) error { draft.SetCap(dollars, nil, false); return nil }
}

func editNextCap(dollars float64) draftEdit {
	return func(draft *settings.Draft) error { draft.SetCap(dollars, nil, true); return nil }
}

func scheduleCap(dollars float64) draftEdit {
	return editDeployment(func(d *config.Deployment) {
		d.Budget.Schedule = []config.ScheduledCap{{From: (roletest.Start + 15*clock.Hour).Time(), CapDollars: dollars}}
	})
}

func addRealignment(hour clock.Millis) draftEdit {
	return editDeployment(func(d *config.Deployment) {
		d.Budget.Realignments = []config.Realignment{{At: (roletest.Start + hour*clock.Hour + 20*clock.Minute).Time()}}
	})
}

func editPrice(provider int, price float64) draftEdit {
	return editDeployment(func(d *config.Deployment) { d.Providers[provider].PricePerGB = price })
}

func addLimit(kbps uint32) draftEdit {
	return func(draft *settings.Draft) error {
		return draft.AddOverride(&message.Override{Kind: settings.KindLimit, Cohorts: settings.AllCohorts, CeilingKbps: kbps}, 48*clock.Hour)
	}
}

func undoOverride(id uint64) draftEdit {
	return func(draft *settings.Draft) error { return draft.RemoveOverride(id) }
}

func appendISP(name string) draftEdit {
	return editDeployment(func(d *config.Deployment) { d.ISPs = append(d.ISPs, name) })
}

// assignISP maps the prefixes and autonomous systems with the numbers first to last to the ISP at ispIndex, or to none if that is negative.
func assignISP(first, last uint32, ispIndex int) draftEdit {
	return editDeployment(func(d *config.Deployment) {
		audience := &d.Audience
		if audience.ISPByASN == nil {
			audience.ISPByASN = map[uint32]string{}
		}
		for number := first; number <= last; number++ {
			if delete(audience.ISPByASN, number); ispIndex >= 0 {
				audience.ISPByASN[number] = d.ISPs[ispIndex]
			}
		}
		audience.Prefixes = nil
		for _, number := range slices.Sorted(maps.Keys(audience.ISPByASN)) {
			audience.Prefixes = append(audience.Prefixes, config.AddressPrefix{Prefix: fmt.Sprintf("2001:db8:%d::/48", number), ISP: audience.ISPByASN[number]})
		}
	})
}

func findNode(d *config.Deployment, name string) *config.Node {
	return &d.Nodes[slices.IndexFunc(d.Nodes, func(node config.Node) bool { return node.Name == name })]
}

func appendRegion(name, edge string) draftEdit {
	return editDeployment(func(d *config.Deployment) {
		d.Regions = append(d.Regions, config.Region{Name: name, ShardCount: 1})
		d.Pops = append(d.Pops, config.Pop{Name: name, Provider: d.Providers[0].Name, Region: name})
		findNode(d, edge).Regions = append(findNode(d, edge).Regions, name)
		findNode(d, "agent-1").Pops = append(findNode(d, "agent-1").Pops, name)
	})
}

// applyEdits makes one version of each edit, every two hours from firstHour on.
func applyEdits(t *testing.T, base *settings.Settings, firstHour int, edits ...draftEdit) *settings.Settings {
	t.Helper()
	for index, edit := range edits {
		draft, err := settings.NewDraft(base, roletest.Start+clock.Millis(firstHour+2*index)*clock.Hour, "ana", "test")
		require.NoError(t, err)
		require.NoError(t, edit(draft))
		_, base, err = draft.Build()
		require.NoError(t, err)
	}
	return base
}

func rebaseSettings(t *testing.T, held, next *settings.Settings) (rebased *settings.Settings, conflict error) {
	t.Helper()
	encoded, conflict := held.BuildRebased(next, roletest.Start+30*clock.Hour)
	if encoded == nil {
		return next, conflict
	}
	rebased, err := settings.Decode(encoded)
	require.NoError(t, err)
	if !next.LacksRevision(rebased.GetRevision()) {
		t.Error("the ledger would not recover the rebased version")
	}
	return rebased, conflict
}

// formatContent omits the caps that are past after the last edit.
func formatContent(t *testing.T, s *settings.Settings) string {
	deployment := *s.Topology.Deployment
	deployment.Budget.TrimSchedule((roletest.Start + 40*clock.Hour).Time())
	data, err := deployment.Marshal()
	require.NoError(t, err)
	var limits []uint32
	isUsed := map[uint64]bool{}
	for _, override := range s.Overrides {
		limits = append(limits, override.CeilingKbps)
		isUsed[override.Id] = true
	}
	slices.Sort(limits)
	return fmt.Sprintf("limits %v with %d identifiers\n%s", limits, len(isUsed), data)
}

func TestRebaseKeepsTheLaterChangeOfEachField(t *testing.T) {
	cancelRealignment := editDeployment(func(d *config.Deployment) { d.Budget.Realignments = nil })
	cancelSchedule := editDeployment(func(d *config.Deployment) { d.Budget.Schedule = nil })
	trimSchedule := editDeployment(func(d *config.Deployment) { d.Budget.TrimSchedule((roletest.Start + 20*clock.Hour).Time()) })
	appendNeighbor := editDeployment(func(d *config.Deployment) {
		d.Regions = append(d.Regions, config.Region{Name: "y", ShardCount: 1, Neighbors: []string{"x"}})
		findNode(d, "edge-2").Regions = append(findNode(d, "edge-2").Regions, "y")
	})
	retireLastPop := editDeployment(func(d *config.Deployment) {
		d.Pops[len(d.Pops)-1].Retired = true
		d.Regions[len(d.Regions)-1].Neighbors = []string{d.Regions[0].Name}
	})
	setTarget := editDeployment(func(d *config.Deployment) { d.Budget.TargetDollars = 300 })
	type edits = []draftEdit
	for name, c := range map[string]struct {
		common, lost, later, expected edits
		hasConflict                   bool
	}{
		"other fields":              {lost: edits{editCap(50), editPrice(0, 0.001)}, later: edits{editPrice(1, 0.003)}, expected: edits{editCap(50), editPrice(0, 0.001), editPrice(1, 0.003)}},
		"same field":                {lost: edits{editCap(50)}, later: edits{editCap(60)}, expected: edits{editCap(60)}},
		"same override identifier":  {lost: edits{addLimit(1100)}, later: edits{addLimit(2000)}, expected: edits{addLimit(1100), addLimit(2000)}},
		"lost undo":                 {common: edits{addLimit(1100)}, lost: edits{undoOverride(3)}, later: edits{editCap(60)}, expected: edits{undoOverride(3), editCap(60)}},
		"later undo":                {common: edits{addLimit(1100)}, lost: edits{editCap(50)}, later: edits{undoOverride(3)}, expected: edits{undoOverride(3), editCap(50)}},
		"lost schedule":             {lost: edits{editNextCap(50)}, later: edits{addLimit(1100)}, expected: edits{editCap(50), addLimit(1100)}},
		"lost trimmed schedule":     {lost: edits{editNextCap(50), editCap(50)}, later: edits{addLimit(1100)}, expected: edits{editCap(50), addLimit(1100)}},
		"cap after a lost schedule": {lost: edits{editNextCap(900)}, later: edits{editCap(60)}, expected: edits{editCap(60)}},
		"lost cap after a schedule": {common: edits{editNextCap(900)}, lost: edits{editCap(50)}, later: edits{addLimit(1100)}, expected: edits{editCap(50), addLimit(1100)}},
		"lost cap before a trim":    {common: edits{editNextCap(900)}, lost: edits{editCap(50)}, later: edits{editCap(900)}, expected: edits{editCap(50)}},
		"past realignment":          {lost: edits{addRealignment(25), addLimit(1100)}, later: edits{editCap(60)}, expected: edits{addLimit(1100), editCap(60)}, hasConflict: true},
		"past canceled realignment": {common: edits{addRealignment(25)}, lost: edits{cancelRealignment}, later: edits{editCap(60)}, expected: edits{editCap(60)}, hasConflict: true},
		"future realignment":        {lost: edits{addRealignment(35)}, later: edits{editCap(60)}, expected: edits{addRealignment(35), editCap(60)}},
		"lost entry before a trim":  {common: edits{scheduleCap(900)}, lost: edits{scheduleCap(100)}, later: edits{trimSchedule}, expected: edits{scheduleCap(100)}},
		"lost cancel before a trim": {common: edits{scheduleCap(900)}, lost: edits{cancelSchedule}, later: edits{trimSchedule}, expected: edits{cancelSchedule}},
		"invalid appended region": {
			common: edits{appendRegion("x", "edge-2")}, lost: edits{appendNeighbor, editCap(50), addLimit(1100), appendRegion("z", "edge-2")}, later: edits{retireLastPop},
			expected: edits{retireLastPop, editCap(50), addLimit(1100), appendRegion("z", "edge-2")}, hasConflict: true,
		},
		"other table entries": {
			common: edits{assignISP(1, 5, 0)}, lost: edits{assignISP(1, 1, -1), assignISP(3, 6, 1)}, later: edits{assignISP(2, 3, -1), assignISP(6, 7, 0)},
			expected: edits{assignISP(1, 3, -1), assignISP(4, 5, 1), assignISP(6, 7, 0)},
		},
		"lost table":                 {lost: edits{editCap(50), assignISP(1, 2000, 0)}, later: edits{assignISP(5, 5, 1)}, expected: edits{editCap(50), assignISP(1, 2000, 0), assignISP(5, 5, 1)}},
		"later table":                {lost: edits{editCap(50), assignISP(5, 5, 1)}, later: edits{assignISP(1, 2000, 0)}, expected: edits{editCap(50), assignISP(1, 2000, 0)}},
		"appended ISPs":              {lost: edits{appendISP("x")}, later: edits{appendISP("y")}, expected: edits{appendISP("y"), appendISP("x")}},
		"appended regions":           {lost: edits{appendRegion("x", "edge-2")}, later: edits{appendRegion("y", "edge-1")}, expected: edits{appendRegion("y", "edge-1"), appendRegion("x", "edge-2")}},
		"cap below the later target": {lost: edits{editCap(50), editPrice(0, 0.001)}, later: edits{setTarget}, expected: edits{editPrice(0, 0.001), setTarget}, hasConflict: true},
	} {
		t.Run(name, func(t *testing.T) {
			base := applyEdits(t, newFileHistory(t).GetCurrent(), 1, append(edits{editCap(400)}, c.common...)...)
			held := applyEdits(t, base, 10, c.lost...)
			rebased, conflict := rebaseSettings(t, held, applyEdits(t, base, 20, c.later...))
			if actual, expected := formatContent(t, rebased), formatContent(t, applyEdits(t, base, 10, c.expected...)); actual != expected || (conflict != nil) != c.hasConflict {
				t.Errorf("the rebase has the conflict %v and %s\nexpected %s", conflict, actual, expected)
			}
			if repeated, _ := rebaseSettings(t, held, rebased); repeated != rebased {
				t.Error("a second node with the same settings changes the result")
			}
		})
	}
}

func TestManySmallTableChangesDoNotEvictALostCap(t *testing.T) {
	base := newFileHistory(t).GetCurrent()
	var edits []draftEdit
	for index := range uint32(10) {
		edits = append(edits, assignISP(60*index+1, 60*index+60, 0))
	}
	rebased, conflict := rebaseSettings(t, applyEdits(t, base, 1, editCap(50)), applyEdits(t, base, 5, edits...))
	if d := rebased.Topology.Deployment; d.Budget.CapDollars != 50 || len(d.Audience.Prefixes) != 600 || conflict != nil {
		t.Errorf("the cap is %v with %d prefixes (conflict: %v), expected 50 with 600", d.Budget.CapDollars, len(d.Audience.Prefixes), conflict)
	}
}

func TestFileEditAppliesAfterARebase(t *testing.T) {
	applyFile := func(edit func(*config.Deployment)) draftEdit {
		return func(draft *settings.Draft) error {
			file := roletest.NewDeployment()
			edit(file)
			draft.ApplyFile(file)
			return nil
		}
	}
	base := newFileHistory(t).GetCurrent()
	held := applyEdits(t, base, 10, applyFile(func(file *config.Deployment) {
		file.Budget.CapDollars *= 2
		file.Steering.Mode = config.ModeShadow
	}))
	next := applyEdits(t, base, 20, addLimit(1100))
	rebased, conflict := rebaseSettings(t, held, next)
	require.NoError(t, conflict)
	reverted := applyEdits(t, rebased, 31, applyFile(func(*config.Deployment) {}))
	if actual, expected := formatContent(t, reverted), formatContent(t, next); actual != expected {
		t.Errorf("the original file gives %s\nexpected %s", actual, expected)
	}
}

func TestRecoveryKeepsThePastWindowsOfTheEdges(t *testing.T) {
	decodeVersion := func(encoded *message.Settings, err error) *settings.Settings {
		require.NoError(t, err)
		decoded, err := settings.Decode(encoded)
		require.NoError(t, err)
		return decoded
	}
	backup := newFileHistory(t).GetCurrent()
	held := applyEdits(t, backup, 1, addRealignment(5))
	restored := decodeVersion(backup.BuildRestored(roletest.NewDeployment(), roletest.Start+2*clock.Hour))
	merged := decodeVersion(held.BuildMerged(restored))
	for name, c := range map[string]struct {
		current, held, backup *settings.Settings
		hour                  clock.Millis
		expectedCount         int
	}{
		"past, after a resume":   {restored, merged, nil, 6, 0},
		"future, after a resume": {restored, merged, nil, 4, 1},
		"past, before a resume":  {restored, merged, backup, 6, 1},
		"past, after a rollback": {backup, held, nil, 6, 1},
	} {
		recovered := decodeVersion(c.current.BuildRecovered(c.held, c.backup, roletest.Start+c.hour*clock.Hour))
		if count := len(recovered.Topology.Deployment.Budget.Realignments); count != c.expectedCount {
			t.Errorf("%s: the recovery has %d realignments, expected %d", name, count, c.expectedCount)
		}
	}
}

func TestRebaseOfTwoHoldersDoesNotDependOnTheirOrder(t *testing.T) {
	base := newFileHistory(t).GetCurrent()
	first := applyEdits(t, base, 1, addLimit(1100), editCap(50))
	second := applyEdits(t, first, 10, undoOverride(2), editCap(40))
	expected := formatContent(t, applyEdits(t, second, 20, addLimit(2000)))
	for _, holders := range [][]*settings.Settings{{first, second}, {second, first}} {
		current := applyEdits(t, base, 20, addLimit(2000))
		for _, held := range holders {
			current, _ = rebaseSettings(t, held, current)
		}
		if actual := formatContent(t, current); actual != expected {
			t.Errorf("the result has %s\nexpected %s", actual, expected)
		}
	}
}

func TestRebaseOntoADescendantChangesNothing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	versions := []*settings.Settings{newFileHistory(t).GetCurrent()}
	for index := range 30 {
		amount := float64(50 + random.IntN(5))
		// Three of these evict the earlier ranks.
		schedule := editDeployment(func(d *config.Deployment) {
			d.Budget.Schedule = nil
			for entry := range 400 {
				from := roletest.Start + clock.Millis(index+entry)*clock.Hour + clock.Millis(index)*clock.Second
				d.Budget.Schedule = append(d.Budget.Schedule, config.ScheduledCap{From: from.Time(), CapDollars: amount})
			}
		})
		edits := []draftEdit{editCap(amount), editNextCap(amount), editPrice(0, amount/1e5), addLimit(1100), schedule}
		// The leaders' clocks differ.
		next := applyEdits(t, versions[index], index+random.IntN(5), edits[random.IntN(len(edits))])
		for _, ancestor := range versions {
			if rebased, conflict := rebaseSettings(t, ancestor, next); rebased != next || conflict != nil {
				t.Fatalf("version %d changes its descendant %d by %q (conflict: %v)", ancestor.Version, next.Version, rebased.GetMessage().Changes, conflict)
			}
		}
		versions = append(versions, next)
	}
}

func TestRecoveryKeepsTheReplacementOfALaterRegionsOnlyEdge(t *testing.T) {
	backup := newFileHistory(t).GetCurrent()
	held := applyEdits(t, backup, 1, appendRegion("x", "edge-2"))
	halted := applyEdits(t, backup, 2, func(draft *settings.Draft) error {
		findNode(draft.Deployment, "edge-2").Name = "edge-9"
		_, err := draft.KeepRevision()
		return err
	})
	encoded, err := halted.BuildRecovered(held, backup, roletest.Start+3*clock.Hour)
	require.NoError(t, err)
	recovered, err := settings.Decode(encoded)
	require.NoError(t, err)
	if recovered.Topology.FindNode("edge-2") != nil || recovered.Topology.FindNode("edge-9") == nil || len(recovered.Topology.Regions) != len(held.Topology.Regions) {
		t.Errorf("the recovery has the changes %q, expected only region x", encoded.Changes)
	}
}
