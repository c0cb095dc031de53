package ledger_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
)

// silencePlayers ends the reports of the admitted modules, and sends the joiners to BravoPop. Unless playsOn, they also stop downloading.
func (w *world) silencePlayers(playsOn bool) {
	for _, v := range w.viewers {
		if v.kind == player.Module && v.path != topology.NoPop {
			v.reachesNoEdge, v.isPaused = true, !playsOn
		}
	}
	w.propose = func(v *viewer) (topology.PopID, int) {
		if v.path == topology.NoPop {
			return roletest.BravoPop, 0
		}
		return v.path, 0
	}
}

// newTwinWorld has 20 standard players and as many modules, which download the same bytes at the same times.
func newTwinWorld(t *testing.T) *world {
	const pairCount = 20
	options := newUngatedOptions(player.Standard, pairCount, 10_000)
	options.window = 2 * time.Minute
	w := newWorld(t, options)
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
	w.kinds = []player.Kind{player.Module}
	w.addViewers(pairCount)
	w.runUntil(60)
	for index, v := range w.viewers[:pairCount] {
		module := w.viewers[pairCount+index]
		v.maxKbps, v.kbps, v.buffer, v.remainingBytes = uint16(module.kbps), module.kbps, module.buffer, module.remainingBytes
	}
	w.runUntil(130)
	return w
}

// newPassiveGapWorld has passive players whose PoP sends no readings from second 120 to second 360.
func newPassiveGapWorld(t *testing.T) *world {
	w := newEmptyPassiveWorld(t, false)
	w.addViewers(100)
	w.runUntil(120)
	w.afterStep = func() { w.pops[roletest.AlphaPop].isSilent = (w.now - origin).Seconds() < 360 }
	return w
}

func (w *world) pauseViewers(fromSeconds, untilSeconds float64) {
	w.runUntil(fromSeconds)
	w.setPausedShare(1)
	w.runUntil(untilSeconds)
	w.setPausedShare(0)
}

// Each pair of runs has equal messages, and different bills or players, so no change of the ledger alone can be right in both.
func TestOpenIssuesGiveTheLedgerTheMessagesOfAnotherRun(t *testing.T) {
	for name, test := range map[string]struct {
		newWorld func(*testing.T) *world
		run      func(w *world, isFirst bool)
	}{
		"stuck counter, or departure": {newFullWorld, func(w *world, isFirst bool) {
			if w.silencePlayers(isFirst); isFirst {
				w.freezeCounter(roletest.AlphaPop)
			}
		}},
		"unreachable gate without a meter, or departure": {func(t *testing.T) *world {
			return newEditedFullWorld(t, true, func(d *config.Deployment) { d.Providers[0].Gate = config.GateEdgeCompute })
		}, (*world).silencePlayers},
		"unreported pauses, or departure": {newTwinWorld, func(w *world, isFirst bool) {
			w.silencePlayers(isFirst)
			for _, v := range w.viewers {
				v.pollsWhilePaused = isFirst && v.kind == player.Standard
			}
		}},
		"lag in a gap, or pause": {newPassiveGapWorld, func(w *world, isFirst bool) {
			if isFirst {
				w.delayCounter(60)
			} else {
				w.pauseViewers(120, 180)
			}
		}},
		"early pause in a gap, or late one": {newPassiveGapWorld, func(w *world, isFirst bool) {
			if isFirst {
				w.pauseViewers(130, 190)
			} else {
				w.pauseViewers(250, 310)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			recordRun := func(isFirst bool) (messages []proto.Message, bill float64, activeIDs []uint64) {
				w := test.newWorld(t)
				w.beforeSend = func(payload proto.Message) { messages = append(messages, proto.Clone(payload)) }
				test.run(w, isFirst)
				w.runUntil(600)
				for _, v := range w.viewers {
					if v.downloadedAt == w.now-step {
						activeIDs = append(activeIDs, v.id)
					}
				}
				return messages, w.sumBills(0, 240), activeIDs
			}
			firstMessages, firstBill, firstIDs := recordRun(true)
			secondMessages, secondBill, secondIDs := recordRun(false)
			if !slices.EqualFunc(firstMessages, secondMessages, proto.Equal) {
				t.Error("the two runs have different messages")
			}
			if math.Abs(firstBill/secondBill-1) < 0.05 && slices.Equal(firstIDs, secondIDs) {
				t.Errorf("the same players download in both runs, and the bills are %.0f and %.0f micro-dollars", firstBill, secondBill)
			}
		})
	}
}

func TestJoinersReplaceDepartedPlayersOnAGatedPopWithoutAMeter(t *testing.T) {
	t.Parallel()
	w := newEditedFullWorld(t, true, func(d *config.Deployment) { d.Providers[0].Gate = config.GateEdgeCompute })
	w.viewers = nil
	w.addViewers(150)
	w.runUntil(600)
	requireWithin(t, "admitted joiners", float64(w.countPlaying()), 150, 150)
}
