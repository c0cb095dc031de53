package oracle

import (
	"math"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// meterCommitSeconds is how much of its work a ledger leader may lose.
const meterCommitSeconds = 12

// spendWatcher compares the independent bill with the cap, with the ledger's bound in each round, and with the reported spend.
type spendWatcher struct {
	*Oracle
	bill *bill
	// bounds has the ledger's bound in each round that reached an edge.
	bounds      []spendBound
	lastVersion int64
	// isSettled has, for each scenario second, whether one leader had applied all meters then and for meterCommitSeconds after.
	isSettled []bool
	term      uint64
	// counters has the last reading of each PoP. hasLostBytes means that a counter has fallen, jumped or restarted.
	counters     map[uint32]*message.MeterReading
	hasLostBytes bool
}

// spendBound is the ledger's claim about the seconds [fromSecond, untilSecond).
type spendBound struct {
	fromSecond, untilSecond int
	micros                  int64
}

func watchSpend(o *Oracle) *spendWatcher {
	w := &spendWatcher{Oracle: o, bill: newBill(o.topology), counters: map[uint32]*message.MeterReading{}}
	o.simulation.OnRecord = append(o.simulation.OnRecord, func(record history.Record) {
		if record.Type == history.TypeBill {
			w.bill.addRecord(record)
		}
	})
	o.simulation.Cluster.AddInterceptor(w.observeMessage)
	o.simulation.Cluster.Schedule(0, w.observeLeader)
	o.finalChecks = append(o.finalChecks, w.checkBounds, w.checkCaps)
	return w
}

func (w *spendWatcher) findLeader() *ledger.Ledger {
	if leader := w.simulation.Cluster.FindLeader(config.RoleLedger, 0); leader != nil {
		return leader.GetNode().Core().(*ledger.Ledger)
	}
	return nil
}

// observeLeader runs at each whole second.
func (w *spendWatcher) observeLeader() {
	c := w.simulation.Cluster
	c.Schedule(c.Now()+clock.Second, w.observeLeader)
	w.isSettled = append(w.isSettled, false)
	leader := w.findLeader()
	if leader == nil || leader.GetHistory().GetCurrent() == nil {
		return
	}
	w.bill.observeSettings(c.Now(), leader)
	now := w.topology.Windows.Origin + c.Now()
	var status message.NodeStatus
	leader.FillStatus(now, &status)
	if status.Ledger.Term != w.term {
		w.term = status.Ledger.Term
		clear(w.isSettled[max(0, len(w.isSettled)-meterCommitSeconds):])
	}
	// The first seconds of a window have no estimate.
	isRecent := max(now-clock.Millis(status.Ledger.RoundAtMs), clock.Millis(status.Ledger.RoundAtMs)-now) <= clock.Second
	w.isSettled[len(w.isSettled)-1] = isRecent && status.Ledger.CommittedMicros > 0 && status.Ledger.EstimatedMicros == 0 &&
		c.Now()%w.topology.Windows.Length > 3*clock.Second
}

func (w *spendWatcher) observeMessage(m *cluster.Message) {
	switch payload := m.Payload.(type) {
	case *message.MeterReadings:
		for _, reading := range payload.Readings {
			if last := w.counters[reading.Pop]; reading.MeteredAtMs > last.GetMeteredAtMs() {
				w.hasLostBytes = w.hasLostBytes || last != nil && (reading.MeterEpoch != last.MeterEpoch || reading.CumulativeBytes < last.CumulativeBytes)
				w.counters[reading.Pop] = reading
			}
		}
	case *message.Allowance:
		var receipt message.Receipt
		if payload.Version == w.lastVersion || proto.Unmarshal(payload.Receipt, &receipt) != nil {
			return
		}
		w.lastVersion = payload.Version
		length := w.topology.Windows.Length
		// A wrong clock shifts the ledger's windows, so only the seconds that both clocks have in the window count.
		until := clock.Millis(receipt.RoundAtMs) - w.topology.Windows.Origin - spending.Guard
		if start := until - until%length; until > 0 {
			w.bounds = append(w.bounds, spendBound{int(start/clock.Second) + 1, int(min(until, m.SentAt) / clock.Second), receipt.SpentBoundMicros})
		}
	}
}

// checkBounds checks that no round has counted less than the PoPs had billed. Pacing hides most such errors from the cap.
func (w *spendWatcher) checkBounds() {
	for _, bound := range w.bounds {
		if lowest, _ := w.bill.sumSeconds(bound.fromSecond, bound.untilSecond); float64(bound.micros) < lowest {
			w.result.AddViolation(checker.Budget, "the ledger's bound for the seconds from %d to %d is %d micro-dollars, and the PoPs billed %.0f",
				bound.fromSecond, bound.untilSecond, bound.micros, lowest)
			return
		}
	}
}

// checkCaps is the checker's test of each window, at the prices and caps that operators have set since the start.
func (w *spendWatcher) checkCaps() {
	length := int(w.topology.Windows.Length / clock.Second)
	for window := range len(w.isSettled)/length + 1 {
		limit := w.bill.findLimit(topology.BudgetWindow(window))
		if lowest, _ := w.bill.sumSeconds(window*length, (window+1)*length); lowest > float64(limit) && w.bill.hasChanges() {
			w.result.AddViolation(checker.Budget, "window %d has billed %.0f micro-dollars, and its limit is %d", window, lowest, limit)
		}
	}
}

// checkRecordedSpend checks what steer spend shows. Any excess over the bill is money that the viewers cannot use. The ledger
// divides an increment among windows and prices by time, so a window's bounds reach to the nearest times at which all meters were settled.
func (w *spendWatcher) checkRecordedSpend() {
	leader := w.findLeader()
	if leader == nil {
		return
	}
	now := w.simulation.Cluster.Now()
	billed := w.bill.widenChanges(w.findSettledSeconds)
	getSecond := func(unixMs int64) int { return int((clock.Millis(unixMs) - w.topology.Windows.Origin) / clock.Second) }
	var totalMicros float64
	for _, period := range leader.ListSpendPeriods(0, math.MaxInt64) {
		var recorded float64
		for _, micros := range period.ProviderMicros {
			recorded += float64(micros)
		}
		totalMicros += recorded
		beforeStart, afterStart := w.findSettledSeconds(getSecond(period.FromMs))
		beforeEnd, afterEnd := w.findSettledSeconds(getSecond(period.UntilMs))
		lowest, _ := billed.sumSeconds(afterStart, beforeEnd)
		_, highest := billed.sumSeconds(beforeStart, afterEnd)
		if recorded > highest+billed.getRoundingError() || recorded < lowest-billed.getRoundingError() && !w.hasLostBytes {
			w.result.AddViolation(Liveness, "at %d ms, the ledger has recorded %.0f micro-dollars from %d ms, and the PoPs have billed %.0f to %.0f",
				now, recorded, clock.Millis(period.FromMs)-w.topology.Windows.Origin, lowest, highest)
		}
	}
	if _, highest := billed.sumSeconds(0, math.MaxInt); totalMicros > highest+billed.getRoundingError()*float64(min(1, len(billed.periods)-1)) {
		w.result.AddViolation(Liveness, "at %d ms, the ledger has recorded %.0f micro-dollars, and the PoPs have billed %.0f", now, totalMicros, highest)
	}
}

// findSettledSeconds returns the last scenario second before second up to which the meters were settled, and the
// first after it.
func (w *spendWatcher) findSettledSeconds(second int) (before, after int) {
	const checkpointSeconds = 3
	before = min(second, len(w.isSettled)-1)
	for before > 0 && !w.isSettled[before] {
		before--
	}
	after = max(0, second)
	for after < len(w.isSettled) && !w.isSettled[after] {
		after++
	}
	return before - checkpointSeconds, after + 1
}
