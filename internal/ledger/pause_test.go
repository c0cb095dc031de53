package ledger_test

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

var manifestKinds = map[string][]player.Kind{"standard": {player.Standard}, "passive": {player.Passive}, "both": {player.Standard, player.Passive}}

// newDeclaredAudienceWorld has 100 declared viewers that only their manifests limit, and windows of 4 minutes.
func newDeclaredAudienceWorld(t *testing.T, kinds []player.Kind, capKbps float64) *world {
	options := worldOptions{viewerCount: 100, window: 4 * time.Minute, capKbps: capKbps, kinds: kinds}
	options.edit = func(d *config.Deployment) { d.Regions[0].ExpectedViewers = options.viewerCount }
	w := newWorld(t, options)
	w.afterStep = func() {
		for _, v := range w.viewers {
			v.reachesNoEdge = v.kind == player.Passive && v.path != topology.NoPop
		}
	}
	return w
}

// pauseCase pauses viewerCount viewers from second 400 on, and offers as many joiners. Its times are in seconds.
type pauseCase struct {
	viewerCount, pauseLength, joinFrom, joinLength int
	capKbps                                        float64
	restartsLeader                                 bool
}

// run ends the pause at the start of a window, and returns the spend ratio of that window.
func (c pauseCase) run(t *testing.T, kinds []player.Kind) float64 {
	w := newDeclaredAudienceWorld(t, kinds, c.capKbps)
	for seconds := 100; seconds < 720; seconds++ {
		w.runUntil(float64(seconds))
		if c.restartsLeader && seconds == c.joinFrom-30 {
			w.restartLeader()
			seconds = int((w.now - origin).Seconds())
		}
		for _, v := range w.viewers[:min(c.viewerCount, max(0, seconds-400)*c.viewerCount/c.pauseLength)] {
			v.setPaused(w.now, true)
		}
		w.addViewers(100 + min(c.viewerCount, max(0, seconds-c.joinFrom)*c.viewerCount/c.joinLength) - len(w.viewers))
	}
	w.setPausedShare(0)
	w.runUntil(960)
	return w.computeSpendRatio(3)
}

func TestPausedManifestsReturnWithinTheCap(t *testing.T) {
	for caseName, c := range map[string]pauseCase{
		"half-time":  {viewerCount: 40, pauseLength: 25, joinFrom: 430, joinLength: 50, capKbps: 4000},
		"new leader": {viewerCount: 60, pauseLength: 25, joinFrom: 530, joinLength: 50, capKbps: 4000, restartsLeader: true},
		"sold out":   {viewerCount: 60, pauseLength: 25, joinFrom: 300, joinLength: 10, capKbps: 600},
	} {
		for name, kinds := range manifestKinds {
			t.Run(caseName+"/"+name, func(t *testing.T) {
				t.Parallel()
				requireWithin(t, "spend ratio", c.run(t, kinds), 0.85, 1)
			})
		}
	}
}

// The reports of the other players vanish and come back, as in a second pause and its end.
func TestPauseOutlastsAGapInTheReports(t *testing.T) {
	for name, restartsLeader := range map[string]bool{"same leader": false, "new leader": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newDeclaredAudienceWorld(t, manifestKinds["standard"], 4000)
			addViewers := func(from, until float64) {
				for seconds := from; seconds < until; seconds++ {
					w.runUntil(seconds)
					w.addViewers(1)
				}
			}
			w.runUntil(300)
			w.setPausedShare(0.6)
			addViewers(330, 390)
			w.runUntil(420)
			w.isCut[w.shards[0].leader] = true
			if restartsLeader {
				w.restartLeader()
			}
			w.runUntil(435)
			clear(w.isCut)
			addViewers(560, 620)
			w.runUntil(720)
			w.setPausedShare(0)
			w.runUntil(960)
			requireWithin(t, "spend ratio", w.computeSpendRatio(3), 0.85, 1)
		})
	}
}

// Joiners wait throughout. Each fault precedes the return of 90 paused players by over a minute.
func TestPauseOfASoldOutAudienceOutlastsFaults(t *testing.T) {
	for name, runFault := range map[string]func(w *world, pause func()){
		"the others pause for 20 s": func(w *world, pause func()) {
			pause()
			w.runUntil(360)
			for _, isPaused := range []bool{true, false} {
				for _, v := range w.viewers[90:] {
					v.setPaused(w.now, isPaused && v.path != topology.NoPop)
				}
				w.runUntil((w.now - origin).Seconds() + 20)
			}
		},
		"it begins without the ledger": func(w *world, pause func()) {
			w.stopLedger(w.ledgers[0])
			w.runUntil(305)
			pause()
			w.runUntil(320)
			w.startLedger(w.ledgers[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newDeclaredAudienceWorld(t, manifestKinds["standard"], 500)
			w.runUntil(300)
			w.addViewers(100)
			runFault(w, func() { w.setPausedShare(0.45) })
			w.runUntil(480)
			w.setPausedShare(0)
			w.runUntil(720)
			requireWithin(t, "spend ratio", w.computeSpendRatio(2), 0.85, 1)
		})
	}
}

// The same messages come from an audience whose sessions have become shorter.
func TestManifestsThatPauseAsFastAsOthersJoinReturnWithinTheCap(t *testing.T) {
	t.Parallel()
	ratio := pauseCase{viewerCount: 100, pauseLength: 200, joinFrom: 400, joinLength: 200, capKbps: 4000}.run(t, manifestKinds["passive"])
	requireWithin(t, "spend ratio", ratio, 0.85, 1.25)
	require.ExpectedFailure(t, "joiners_take_paused_manifests", `spend ratio is 1\.`, checkRange("spend ratio", ratio, 0, 1))
}

// runShortSessions runs 15 minutes of 100 viewers with sessions of a minute. Nobody joins for 15 s from second 300. It returns the share
// of the joiners that have given up after 5 s, and the mean top of the last manifests.
func (w *world) runShortSessions() (refusedShare, meanKbps float64) {
	w.viewers = nil
	joinedAt := map[uint64]int{}
	var refusedCount int
	for seconds := 1; seconds < 900; seconds++ {
		w.runUntil(float64(seconds))
		for count := seconds*100/60 - (seconds-1)*100/60; count > 0 && (seconds < 300 || seconds >= 315); count-- {
			w.addViewers(1)
			joinedAt[w.lastSessionID] = seconds
		}
		w.viewers = slices.DeleteFunc(w.viewers, func(v *viewer) bool {
			if v.path == topology.NoPop && seconds-joinedAt[v.id] >= 5 {
				refusedCount++
				return true
			}
			return seconds-joinedAt[v.id] >= 60
		})
	}
	for _, v := range w.viewers {
		meanKbps += float64(v.maxKbps) / float64(len(w.viewers))
	}
	return float64(refusedCount) / float64(len(joinedAt)), meanKbps
}

func TestDipInTheJoinsOfASteadyAudienceIsNoPause(t *testing.T) {
	for name, kinds := range manifestKinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			refusedShare, meanKbps := newDeclaredAudienceWorld(t, kinds, 4000).runShortSessions()
			requireWithin(t, "refused share", refusedShare, 0, 0.005)
			requireWithin(t, "mean manifest", meanKbps, 2000, 4000)
		})
	}
}

func TestTurnoverInBatchesReservesOneBatch(t *testing.T) {
	for name, kinds := range manifestKinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newDeclaredAudienceWorld(t, kinds, 4000)
			for seconds := 120.0; seconds < 1000; seconds += 120 {
				w.runUntil(seconds)
				requireWithin(t, "playing viewers", float64(w.countPlaying()), 100, 100)
				w.viewers = w.viewers[50:]
				w.runUntil(seconds + 60)
				w.addViewers(50)
			}
			requireWithin(t, "spend ratio", w.computeSpendRatio(3), 0.4, 1)
		})
	}
}

// Until the first departure is metered, the same messages come from passive players that stay. They fill the cap and then leave at once.
func TestOnlyPassivePlayersWithShortSessionsJoinBehindALateMeter(t *testing.T) {
	t.Parallel()
	w := newDeclaredAudienceWorld(t, manifestKinds["passive"], 1000)
	w.meterDelay = clock.Minute
	refusedShare, _ := w.runShortSessions()
	require.ExpectedFailure(t, "late_meters_lock_out_short_sessions", `refused share is 0\.`, checkRange("refused share", refusedShare, 0, 0.02))
}

// The same messages come from an audience that pauses.
func TestSuccessorsOfASoldOutAudienceAreAdmitted(t *testing.T) {
	t.Parallel()
	w := newDeclaredAudienceWorld(t, manifestKinds["standard"], 500)
	w.runUntil(300)
	w.viewers = nil
	w.runUntil(600)
	w.addViewers(100)
	w.runUntil(660)
	require.ExpectedFailure(t, "mass_departure_reserved_as_pause", `playing viewers is \d`, checkRange("playing viewers", float64(w.countPlaying()), 100, 100))
	w.runUntil(1560)
	requireWithin(t, "playing viewers 21 minutes after the departure", float64(w.countPlaying()), 100, 100)
}

// Standard players leave a PoP with a prompt meter, and others replace them there a minute later.
func TestReplacedDeparturesAreNoFailoverToALateMeter(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Standard, 100, 8000)
	options.window = time.Hour
	w := newWorld(t, options)
	w.pops[roletest.BravoPop].extraDelay = 15 * clock.Minute
	w.propose = proposeLowestRung
	for seconds := 60.0; seconds < 800; seconds += 120 {
		w.runUntil(seconds)
		w.viewers = w.viewers[50:]
		w.runUntil(seconds + 60)
		w.addViewers(50)
	}
	w.runUntil(800)
	requireWithin(t, "counted spend / bill", w.computeCountedShare(), 1, 1.6)
}
