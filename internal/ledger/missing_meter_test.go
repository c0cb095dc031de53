package ledger_test

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
)

// 30 modules have sessions of 30 s, and their floors take a sixth of the cap.
func TestShortSessionsAreAdmittedWithoutAnyMeter(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Module, 30, 2500)
	options.window, options.arePopsSilent = time.Hour, true
	w := newWorld(t, options)
	w.runUntil(10)
	w.refusalCount = 0
	w.replaceViewers(1, 3600)
	requireWithin(t, "refused joins", float64(w.refusalCount), 0, 0)
}

func TestDeparturesAreNotChargedToAnUnmeteredPopOfAnotherRegion(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Standard, 40, 6000)
	options.window = time.Hour
	options.edit = moveBravoToOwnRegion
	w := newWorld(t, options)
	w.propose, w.pops[roletest.BravoPop].isSilent = proposeLowestRung, true
	w.runUntil(100)
	w.viewers = slices.Delete(w.viewers, 5, len(w.viewers))
	w.runUntil(600)
	requireWithin(t, "counted spend / bill", w.computeCountedShare(), 1, 1.2)
}

func moveBravoToOwnRegion(d *config.Deployment) {
	d.Regions = append(d.Regions, d.Regions[0])
	d.Regions[1].Name, d.Pops[roletest.BravoPop].Region, d.Nodes[1].Regions = "south", "south", []string{"south"}
}
