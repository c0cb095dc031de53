package settings_test

import (
	"cmp"
	"errors"
	"fmt"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/runtime/clock"
)

// fileHistory is a settings history to which operators apply files.
type fileHistory struct {
	settings.History
	t   *testing.T
	now clock.Millis
}

func newFileHistory(t *testing.T) *fileHistory {
	h := &fileHistory{t: t, now: roletest.Start}
	first, err := settings.NewInitial(roletest.NewDeployment()).BuildFirstVersion(h.now)
	require.NoError(t, err)
	_, err = h.Apply(first)
	require.NoError(t, err)
	return h
}

func (h *fileHistory) commit(edit func(*settings.Draft) error) error {
	draft, err := settings.NewDraft(h.GetCurrent(), h.now, "ana", "test")
	require.NoError(h.t, err)
	draft.SetCaller("admin:1", "127.0.0.1")
	if err := edit(draft); err != nil {
		return err
	}
	encoded, _, err := draft.Build()
	require.NoError(h.t, err)
	_, err = h.Apply(encoded)
	return err
}

// applyFile applies an edited copy of the first version, whose first line names origin unless that is 0.
func (h *fileHistory) applyFile(origin uint64, edit func(*config.Deployment)) error {
	return h.commit(func(draft *settings.Draft) error {
		file := roletest.NewDeployment()
		edit(file)
		versions := h.Snapshot().Versions
		err := draft.SetFileOrigin(versions, origin)
		draft.ApplyFile(file)
		return cmp.Or(err, draft.RequireNoRevert(versions, origin))
	})
}

func (h *fileHistory) setCap(dollars float64) {
	require.NoError(h.t, h.commit(func(draft *settings.Draft) error { draft.SetCap(dollars, nil, false); return nil }))
}

func requireRevertError(t *testing.T, origin uint64, err error) {
	t.Helper()
	if _, isRevert := errors.AsType[*settings.RevertError](err); !isRevert {
		t.Errorf("a file with origin %d gives %v, expected a RevertError", origin, err)
	}
}

func appendIsp(d *config.Deployment) { d.ISPs = append(d.ISPs, "satellite") }

func TestOutdatedFileDoesNotRevertAScheduledCapThatIsInForce(t *testing.T) {
	for _, origin := range []uint64{0, 1} {
		h := newFileHistory(t)
		require.NoError(t, h.applyFile(0, func(d *config.Deployment) {
			d.Budget.Schedule = []config.ScheduledCap{{From: (h.now + 2*clock.Hour).Time(), CapDollars: d.Budget.CapDollars / 4}}
		}))
		h.now += 4 * clock.Hour
		requireRevertError(t, origin, h.applyFile(origin, appendIsp))
	}
}

func TestOutdatedFileDoesNotRevertAChangeThatLeftTheHistory(t *testing.T) {
	h := newFileHistory(t)
	require.NoError(t, h.applyFile(0, func(d *config.Deployment) { d.Providers[0].PricePerGB *= 2 }))
	for index := range 70 {
		h.setCap(float64(1000 + index))
	}
	for _, origin := range []uint64{0, 1} {
		requireRevertError(t, origin, h.applyFile(origin, appendIsp))
	}
}

func TestSecondEditOfOneFieldOfAVersionIsRefused(t *testing.T) {
	h := newFileHistory(t)
	require.NoError(t, h.applyFile(1, func(d *config.Deployment) { d.Providers[0].PricePerGB *= 2 }))
	requireRevertError(t, 1, h.applyFile(1, func(d *config.Deployment) { d.Providers[0].PricePerGB *= 3 }))
	require.NoError(t, h.applyFile(1, func(d *config.Deployment) { d.Providers[0].PricePerGB *= 2; appendIsp(d) }))
}

func TestCapOfAShownVersionAppliesOnlyIfItIsEdited(t *testing.T) {
	firstDollars := roletest.NewDeployment().Budget.CapDollars
	for origin, expectedDollars := range map[uint64]float64{0: 2 * firstDollars, 1: 2 * firstDollars, 2: firstDollars} {
		h := newFileHistory(t)
		h.setCap(2 * firstDollars)
		require.NoError(t, h.applyFile(origin, appendIsp))
		if actual := h.GetCurrent().Topology.Deployment.Budget.CapDollars; actual != expectedDollars {
			t.Errorf("origin %d: the cap is %v, expected %v", origin, actual, expectedDollars)
		}
	}
}

func TestRestoreTakesNewDeviceClassesAndChannelsFromTheFile(t *testing.T) {
	file := roletest.NewDeployment()
	file.DeviceClasses = append(file.DeviceClasses, config.DeviceClass{Name: "projector", MaxKbps: 4500})
	channel := file.ListChannels()[0]
	channel.Name = "sport"
	file.Channels = append(file.Channels, channel)
	encoded, err := newFileHistory(t).GetCurrent().BuildRestored(file, roletest.Start+clock.Hour)
	require.NoError(t, err)
	restored, err := settings.Decode(encoded)
	require.NoError(t, err)
	require.NoError(t, restored.Topology.Deployment.ValidateChange(file))
}

func TestEditOfTheTargetKeepsACapThatACommandSet(t *testing.T) {
	h := newFileHistory(t)
	expectedDollars := roletest.NewDeployment().Budget.CapDollars / 4
	h.setCap(expectedDollars)
	require.NoError(t, h.applyFile(0, func(d *config.Deployment) { d.Budget.TargetDollars = expectedDollars / 2 }))
	if budget := h.GetCurrent().Topology.Deployment.Budget; budget.CapDollars != expectedDollars || budget.TargetDollars != expectedDollars/2 {
		t.Errorf("the cap is %v with a target of %v, expected %v and half of that", budget.CapDollars, budget.TargetDollars, expectedDollars)
	}
}

func TestFileThatAdoptsTheRunningCapMakesAVersion(t *testing.T) {
	h := newFileHistory(t)
	h.setCap(900)
	for _, expectedCount := range []int{1, 0} {
		require.NoError(t, h.applyFile(0, func(d *config.Deployment) { d.Budget.CapDollars = 900 }))
		if changes := h.GetCurrent().GetMessage().Changes; len(changes) != expectedCount {
			t.Errorf("the file has the changes %q, expected %d", changes, expectedCount)
		}
	}
}

func TestFileDoesNotRepeatAnEditThatWasRolledBack(t *testing.T) {
	h := newFileHistory(t)
	first := h.GetCurrentMessage()
	mistype := func(d *config.Deployment) { d.Providers[0].PricePerGB /= 10 }
	require.NoError(t, h.applyFile(1, mistype))
	require.NoError(t, h.commit(func(draft *settings.Draft) error { return draft.RollBack(first) }))
	requireRevertError(t, 1, h.applyFile(1, mistype))
}

func TestFileOfAVersionThatARestoreSkippedIsRefused(t *testing.T) {
	h := newFileHistory(t)
	restored, err := h.GetCurrent().BuildRestored(roletest.NewDeployment(), h.now)
	require.NoError(t, err)
	_, err = h.Apply(restored)
	require.NoError(t, err)
	requireRevertError(t, 2, h.applyFile(2, func(d *config.Deployment) { d.Budget.CapDollars *= 2 }))
}

func TestEditBackToTheShownCapOrModeIsNotIgnored(t *testing.T) {
	for name, edit := range map[string]func(*config.Deployment){
		"cap":  func(d *config.Deployment) { d.Budget.CapDollars /= 4 },
		"mode": func(d *config.Deployment) { d.Steering.Mode = config.ModeShadow },
	} {
		t.Run(name, func(t *testing.T) {
			h := newFileHistory(t)
			require.NoError(t, h.commit(editDeployment(edit)))
			// The shown version is edited to the first file's value, and back.
			require.NoError(t, h.applyFile(2, func(*config.Deployment) {}))
			requireRevertError(t, 2, h.applyFile(2, edit))
		})
	}
}

func TestOutdatedFileDoesNotDeleteATableEntry(t *testing.T) {
	for name, addEntry := range map[string]func(d *config.Deployment, number uint32){
		"isp_by_asn": func(d *config.Deployment, number uint32) { d.Audience.ISPByASN[number] = d.ISPs[0] },
		"prefixes": func(d *config.Deployment, number uint32) {
			d.Audience.Prefixes = append(d.Audience.Prefixes, config.AddressPrefix{Prefix: fmt.Sprintf("10.%d.0.0/16", number), ISP: d.ISPs[0]})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newFileHistory(t)
			applyEntries := func(first, last uint32) error {
				return h.applyFile(0, func(d *config.Deployment) {
					d.Audience.ISPByASN = map[uint32]string{}
					for number := first; number <= last; number++ {
						addEntry(d, number)
					}
				})
			}
			require.NoError(t, applyEntries(2, 2))
			requireRevertError(t, 0, applyEntries(1, 1))
			require.NoError(t, applyEntries(2, 200))
			requireRevertError(t, 0, applyEntries(1, 2))
			require.NoError(t, applyEntries(1, 200))
		})
	}
}
