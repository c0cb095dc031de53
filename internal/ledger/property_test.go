package ledger_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

var seedCount = flag.Uint64("seeds", 40, "number of seeds of TestWorstCasePlayersStayWithinCap")

// TestWorstCasePlayersStayWithinCap runs players that use every byte that their directives permit, a planner that
// ignores the price and moves them at random, and random faults. It checks the ledger's bounds at every step, because
// a bill reaches the cap only if all worst cases coincide.
func TestWorstCasePlayersStayWithinCap(t *testing.T) {
	for index := range 3 * *seedCount {
		// Each seed runs with a headroom that limits the moves, with one that does not, and with every kind of player.
		seed := index / 3
		headroomFactor := []int{1, 100, 100}[index%3]
		kinds := [][]player.Kind{nil, nil, allKinds}[index%3]
		t.Run(fmt.Sprintf("%d/headroom x%d/%d kinds", seed, headroomFactor, len(kinds)), func(t *testing.T) {
			t.Parallel()
			newRandomWorld(t, seed, kinds).runRandomFaults(seed, headroomFactor)
		})
	}
}

func TestRandomFaultsKeepTheBillWithinTheCapUnderDefaultSettings(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newWorld(t, newRandomOptions(seed, nil, nil)).runRandomFaults(seed, 100)
			newWorld(t, newRandomOptions(seed, allKinds, nil)).runRandomFaults(seed, 100)
		})
	}
}

// runRandomFaults checks the bills of four budget windows and, if they cover all players, the bounds at each step.
func (w *world) runRandomFaults(seed uint64, headroomFactor int) {
	if w.settings.Topology.Deployment.Budget.ReservesWorstCase || len(w.kinds) == 0 {
		w.checkBoundsAtEachStep()
	}
	w.redirectsPlayers = true
	w.headroom = headroomFactor * w.headroom
	w.enforcesHeadroom = true
	end := 4 * w.settings.Topology.Windows.Length.Seconds()
	for elapsed := 0.0; elapsed < end; w.runUntil(elapsed) {
		elapsed += 6 * w.random.Float64()
		// Half of the seeds spend undisturbed until the end of each window, where the cap is then tight.
		if seed%2 == 0 && w.findRemaining() > 15*clock.Second {
			w.healFaults()
			w.network = networkNormal
			w.propose = w.followTarget
			continue
		}
		if w.random.IntN(3) == 0 {
			w.drawFault()
		}
		w.drawBehavior()
	}
	w.requireWithinCap()
	if len(w.bills) == 0 {
		w.t.Fatal("no viewer ever played")
	}
	w.t.Logf("highest bill: %.4f of the cap", slices.Max(w.bills)/w.bills[0]*w.computeSpendRatio(0))
}

// TestAbandonedSegmentsStayWithinCap has no meter to correct an edge that undercharges.
func TestAbandonedSegmentsStayWithinCap(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.checkBoundsAtEachStep()
	w.runUntil(20)
	w.isCut[w.ledgers[0].name] = true
	w.abandonsWholeSegments = true
	w.propose = func(v *viewer) (topology.PopID, int) {
		_, rung := w.demandTopRung(v)
		return 1 - v.path, rung
	}
	w.runUntil(300)
	w.requireWithinCap()
	require.ExpectedFailure(t, "no_refunds_without_ledger", `spend ratio is 0\.`, checkRange("spend ratio", w.computeSpendRatio(0), 0.9, 1))
}

func TestRestartedEdgeKeepsItsPredecessorsLiability(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.checkBoundsAtEachStep()
	w.runUntil(285)
	w.areRepliesLost = true
	w.propose = func(v *viewer) (topology.PopID, int) { return v.path, 0 }
	w.changeSettings(func(d *config.Deployment) { d.Budget.CapDollars /= 2 })
	for _, e := range w.edges {
		w.startEdge(e)
	}
	w.runUntil(300)
}

// TestFailuresAtTheWindowsEndStayWithinCap wastes segments of every viewer when no ceiling can react in time.
func TestFailuresAtTheWindowsEndStayWithinCap(t *testing.T) {
	options := defaultOptions
	options.edit = func(d *config.Deployment) { d.Player.RetryInterval = 500 * time.Millisecond }
	w := newWorld(t, options)
	w.runUntil(297.9)
	w.network = networkFailing
	w.runUntil(299.4)
	w.network = networkInstant
	w.runUntil(300)
	requireWithin(t, "spend ratio", w.computeSpendRatio(0), minSpendRatio, 1)
}

// TestFailuresAfterDrainedBuffersStayWithinCap adds the refill of every buffer to the same failures.
func TestFailuresAfterDrainedBuffersStayWithinCap(t *testing.T) {
	options := defaultOptions
	options.edit = func(d *config.Deployment) { d.Player.RetryInterval = 500 * time.Millisecond }
	w := newWorld(t, options)
	w.runUntil(296)
	w.network = networkBlocked
	w.runUntil(297.9)
	w.network = networkFailing
	w.runUntil(299.4)
	w.network = networkInstant
	w.runUntil(300)
	w.requireWithinCap()
}

// TestUnreportedFailuresStayWithinCap fails every request of a window's last 8 s, while no edge runs. It also shows that
// the players' rule is needed.
func TestUnreportedFailuresStayWithinCap(t *testing.T) {
	for _, ignoresWaste := range []bool{false, true} {
		options := defaultOptions
		options.edit = func(d *config.Deployment) { d.Player.RetryInterval = 500 * time.Millisecond }
		w := newWorld(t, options)
		w.runUntil(292)
		w.killEdges()
		w.network = networkFailing
		w.ignoresWaste = ignoresWaste
		w.runUntil(299.4)
		w.network = networkInstant
		w.runUntil(300)
		ratio := w.computeSpendRatio(0)
		t.Logf("ignoresWaste %t: spend ratio %.4f", ignoresWaste, ratio)
		if ratio > 1 != ignoresWaste {
			t.Fail()
		}
	}
}

// boundChecker compares the newest committed state with what the players hold and have downloaded.
type boundChecker struct {
	*world
	newest *ledger.State
	// retryReserve is the cost of the failures that no edge has learned of, if the players keep no token bucket.
	retryReserve money.Fractional
	failedAt     clock.Millis
}

func (w *world) checkBoundsAtEachStep() {
	w.afterStep = (&boundChecker{world: w, newest: ledger.NewState()}).check
}

func (c *boundChecker) check() {
	for _, l := range c.ledgers {
		if state := l.core.GetState(); state.GetRoundAt() > c.newest.GetRoundAt() {
			c.newest = state
		}
	}
	window := int(c.getWindow())
	if window >= len(c.bills) || c.newest.GetRoundAt() == 0 {
		return
	}
	rate, backlog := c.sumDirectives()
	maxRate, maxSpent := c.newest.ComputeBounds(c.now)
	if rate > maxRate {
		c.t.Fatalf("at %d ms the directives cost a rate of %d, and the liability is %d", c.now-origin, rate, maxRate)
	}
	if c.network == networkFailing && len(c.kinds) == 0 {
		c.failedAt = c.now
		c.retryReserve = max(c.retryReserve, maxRate.FractionalCostOver(c.segment*numeric.DivideRoundingUp(c.model.ReportInterval, c.retryInterval)))
	} else if c.newest.GetRoundAt() > c.failedAt+2*clock.Minute {
		c.retryReserve = 0
	}
	// The bill includes the step that starts now.
	maxSpent += c.retryReserve + maxRate.FractionalCostOver(step)
	if spent := money.Fractional(c.bills[window]) + backlog; spent > maxSpent {
		c.t.Fatalf("at %d ms the bill and the backlog are %.3f micro-dollars, and the bound is %.3f", c.now-origin, spent, maxSpent)
	}
}

// sumDirectives returns the spend rate that the players' ceilings permit, and the cost of filling their buffers.
func (w *world) sumDirectives() (rate money.Rate, backlog money.Fractional) {
	t := w.settings.Topology
	for _, v := range w.viewers {
		if v.path == topology.NoPop {
			continue
		}
		if v.hasBucket {
			viewerRate, tokens := v.computeExposure(w)
			rate += viewerRate
			backlog += tokens
			continue
		}
		price := t.Pops[v.path].Price
		room := v.maxBuffer - v.buffer
		viewerRate := price.RateAt(int64(v.getChannel(w).Ladder[v.ceiling.RungAt(v.getChannel(w).Ladder, w.now)]))
		if v.remainingBytes > 0 {
			room -= v.segment
			backlog += money.Fractional(float64(v.remainingBytes) * float64(price) / 1e9)
		}
		rate += viewerRate
		backlog += viewerRate.FractionalCostOver(room)
	}
	return rate, backlog
}

// computeExposure returns the spend rate that the grant or the manifest of v permits, and what v can spend at once.
func (v *viewer) computeExposure(w *world) (money.Rate, money.Fractional) {
	isIdle := v.isResuming || v.isPaused && w.now-v.downloadedAt >= player.IdleTimeout
	if isIdle && v.isLockedOut(w) {
		return 0, 0
	}
	channel := v.getChannel(w)
	price := w.model.Topology.Pops[v.path].Price
	if !v.isBounded(w) {
		rate := price.RateAt(int64(channel.Renditions[channel.Ladder.FindRung(uint32(v.maxKbps))].PeakBilledKbps))
		return rate, rate.FractionalCostOver(max(0, v.maxBuffer-v.buffer-v.segment))
	}
	v.bucket.Refill(w.now, channel, v.ceiling.ListSteps(channel))
	rate := price.RateAt(int64(channel.Renditions[v.ceiling.RungAt(channel.Ladder, w.now)].BucketBilledKbps))
	tokenBytes := float64(v.bucket.GetByteCount()) * (1 + v.getChannel(w).Encoding.OverheadRatio)
	return rate, money.Fractional(tokenBytes * float64(price) / 1e9)
}

func newRandomWorld(t *testing.T, seed uint64, kinds []player.Kind, channels ...config.Channel) *world {
	// Only that setting bounds the rate of silent players without a gate or the module. By default, the meters measure it.
	return newWorld(t, reserveWorstCase(newRandomOptions(seed, kinds, channels)))
}

func newRandomOptions(seed uint64, kinds []player.Kind, channels []config.Channel) worldOptions {
	return worldOptions{
		seed: seed, viewerCount: []int{3, 30, 100, 100}[seed/2%4], window: []time.Duration{30, 60, 120}[seed%3] * time.Second,
		capKbps: []float64{1500, 2500, 3000, 4000, 6000}[seed%5], ledgerCount: 3, kinds: kinds,
		edit: func(d *config.Deployment) {
			d.Channels = channels
			if len(kinds) > 0 {
				addEncodingAndGates(d)
				d.Budget.MediaURLLifetime = time.Minute
			}
			if seed%7 == 0 {
				d.Player.RetryInterval = time.Second
			}
		},
	}
}

func (w *world) findRemaining() clock.Millis {
	return w.settings.Topology.Windows.StartOf(w.getWindow()+1) - w.now
}

// drawBehavior changes what the audience, the network and the planner do.
func (w *world) drawBehavior() {
	w.network = network(max(0, w.random.IntN(2*int(networkCount))-int(networkCount)))
	if w.findRemaining() < 4*clock.Second {
		w.network = networkInstant
	}
	moveRatio := []float64{0, 0, 0.05, 1}[w.random.IntN(4)]
	isErratic := w.random.IntN(4) == 0
	w.propose = func(v *viewer) (topology.PopID, int) {
		path, rung := w.demandTopRung(v)
		if w.random.Float64() < moveRatio {
			path = topology.PopID(w.random.IntN(len(w.pops)))
		}
		if isErratic {
			rung = w.random.IntN(rung + 1)
		}
		return path, rung
	}
	if len(w.kinds) > 0 {
		w.sizeFactor = []float64{0.5, 1, 1, peakRatio}[w.random.IntN(4)]
		if w.random.IntN(8) == 0 {
			w.setPausedShare(float64(w.random.IntN(3)) * 0.4)
		}
	}
	if w.random.IntN(10) == 0 {
		count := w.random.IntN(len(w.viewers)/2 + 1)
		w.viewers = w.viewers[count:]
		w.addViewers(count + w.random.IntN(count+1))
	}
}

// drawFault toggles one fault.
func (w *world) drawFault() {
	e := w.edges[w.random.IntN(len(w.edges))]
	l := w.ledgers[w.random.IntN(len(w.ledgers))]
	pop := &w.pops[w.random.IntN(len(w.pops))]
	switch w.random.IntN(10) {
	case 0:
		if e.limiter == nil {
			e.skew = clock.Millis(w.random.Int64N(2*int64(clock.MaxSkew)+1)) - clock.MaxSkew
			w.startEdge(e)
		} else {
			e.limiter = nil
		}
	case 1:
		e.isPaused = !e.isPaused
	case 2:
		w.isCut[e.name] = !w.isCut[e.name]
	case 3:
		w.isCut[l.name] = !w.isCut[l.name]
	case 4:
		w.stopLedger(l)
		w.startLedger(l)
	case 5:
		pop.isSilent = !pop.isSilent
	case 6:
		pop.byteCount = 0
		pop.epoch++
	case 7:
		w.lossRatio = 0.3 * w.random.Float64()
		w.maxDelay = clock.Millis(w.random.IntN(800))
	case 8:
		w.meterDelay = clock.Millis(w.random.IntN(2)*w.random.IntN(40)) * clock.Second
	default:
		w.healFaults()
	}
}

func (w *world) healFaults() {
	clear(w.isCut)
	w.lossRatio = 0
	w.maxDelay = 0
	w.meterDelay = 0
	for _, e := range w.edges {
		e.isPaused = false
		if e.limiter == nil {
			w.startEdge(e)
		}
	}
	for id := range w.pops {
		w.pops[id].isSilent = false
	}
}
