package oracle

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/base/sliceutil"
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

const (
	// maxReadingDelay is the longest delay at which no later reading can overtake one.
	maxReadingDelay = 150
	// maxCheckpointAge is how much of the time before a round the spend in the status may lack.
	maxCheckpointAge = 3 * clock.Second
	// horizonWindowCount exceeds the budget windows that a slice reaches.
	horizonWindowCount = 8
	// countingTime covers a session's next report, its edge's count of the sessions, and the way to a round.
	countingTime = 5 * clock.Second
)

// spendWatcher compares the independent bill with the cap, with the ledger's bound in each round, and with the reported spend.
type spendWatcher struct {
	*Oracle
	bill *bill
	// bounds has the ledger's bound in each round that it has sent.
	bounds []spendBound
	// readings is indexed by PoP.
	readings []readingLog
	// leader is the process that led, and built rounds, at the last whole second. It is nil if none did.
	leader *cluster.Process
	term   uint64
	// haltedAt is when the ledger was last halted. mayExceedCap holds from a cause of an excess until no window has one.
	haltedAt     clock.Millis
	mayExceedCap bool
}

// spendBound is the ledger's claim about the seconds [fromSecond, untilSecond).
type spendBound struct {
	fromSecond, untilSecond int
	micros                  int64
}

func watchSpend(o *Oracle) *spendWatcher {
	w := &spendWatcher{Oracle: o, bill: newBill(o.topology, o.simulation.Cluster.GetDeploymentFile()), readings: make([]readingLog, len(o.topology.Pops))}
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

// observeSettings gives the bill the versions that the leader has applied. It returns that leader, or nil if none has any.
func (w *spendWatcher) observeSettings() *ledger.Ledger {
	leader := w.findLeader()
	if leader == nil || leader.GetHistory().GetCurrent() == nil {
		return nil
	}
	w.bill.observeSettings(w.simulation.Cluster.Now(), leader)
	return leader
}

// observeLeader runs at each whole second.
func (w *spendWatcher) observeLeader() {
	c := w.simulation.Cluster
	c.Schedule(c.Now()+clock.Second, w.observeLeader)
	now := w.topology.Windows.Origin + c.Now()
	status := &message.NodeStatus{}
	leader := w.observeSettings()
	if leader != nil {
		leader.FillStatus(now, status)
	}
	roundAge := now - clock.Millis(status.Ledger.GetRoundAtMs())
	isSteady := status.Ledger.GetTerm() == w.term && status.Ledger.GetCommittedMicros() > 0 && max(roundAge, -roundAge) <= 2*clock.Second
	w.term = status.Ledger.GetTerm()
	w.leader = c.FindLeader(config.RoleLedger, 0)
	if isSteady {
		w.recordSpent(status.Ledger)
		w.checkStatus(leader, status.Ledger)
		// The errors of a rise and of a later cut could cancel by the end of the run.
		if w.bill.hasChanges() && c.Now()%(3*clock.Second) == 0 {
			w.checkRecordedSpend()
		}
		return
	}
	w.leader = nil
	lostFrom := c.Now() - meterCommitLength
	if status.Ledger.GetHaltReason() != "" {
		lostFrom, w.haltedAt = math.MinInt64, c.Now()
		if b := w.budget; b.receipt != nil && !slices.Contains(b.lostReceipts, b.receipt) {
			b.lostReceipts = append(b.lostReceipts, b.receipt)
		}
	}
	for pop := range w.readings {
		w.readings[pop].dropSince(lostFrom)
	}
}

func (w *spendWatcher) observeMessage(m *cluster.Message) {
	if payload, isReadings := m.Payload.(*message.MeterReadings); isReadings {
		for _, reading := range payload.Readings {
			log := &w.readings[reading.Pop]
			log.sent = append(log.sent, reading)
			second := int((clock.Millis(reading.MeteredAtMs) - w.topology.Windows.Origin) / clock.Second)
			// The ledger ignores a reading that follows a later one, as a standby's can.
			log.newestMs = max(log.newestMs, reading.MeteredAtMs)
			// A node drops the messages of a peer whose clock is wrong.
			offset := m.From.GetClockError() - m.To.GetClockError()
			if m.To == w.leader && max(offset, -offset) <= clock.MaxSkew && reading.MeteredAtMs == log.newestMs && !m.IsLost && m.DeliverAt-m.SentAt <= maxReadingDelay && second >= 0 {
				log.delivered = append(log.delivered, deliveredReading{second, m.DeliverAt})
			}
		}
	}
}

// recordBound follows the first reply of a round, at the true time sentAt.
func (w *spendWatcher) recordBound(sentAt clock.Millis, receipt *message.Receipt) {
	length := w.topology.Windows.Length
	// A wrong clock shifts the ledger's windows, so only the seconds that both clocks have in the window count.
	until := clock.Millis(receipt.RoundAtMs) - w.topology.Windows.Origin - spending.Guard
	if start := until - until%length; until > 0 {
		w.bounds = append(w.bounds, spendBound{int(start/clock.Second) + 1, int(min(until, sentAt) / clock.Second), receipt.SpentBoundMicros})
	}
}

// recordSpent adds the spend that steer status shows as a bound. Unlike a round's, it has no tokens that could hide an error of the
// meter. It only estimates the spend of manifests, and that since a change of the prices.
func (w *spendWatcher) recordSpent(status *message.LedgerStatus) {
	windows := w.topology.Windows
	start := windows.StartOf(topology.BudgetWindow(status.Window)) - windows.Origin
	until := min(clock.Millis(status.RoundAtMs)-windows.Origin, w.simulation.Cluster.Now()) - maxCheckpointAge
	if until > start && w.simulation.Scenario.Conditions == nil && !w.bill.hasChanges() {
		w.bounds = append(w.bounds, spendBound{int(start/clock.Second) + 1, int(until / clock.Second), status.SpentMicros})
	}
}

// checkStatus checks the committed spend that steer status shows. It may rise above the cap only with a change of the settings, which a restore can
// delay, or by bytes that a rising counter has shown late.
func (w *spendWatcher) checkStatus(leader *ledger.Ledger, status *message.LedgerStatus) {
	now := w.simulation.Cluster.Now()
	current, _ := leader.GetWindowStatus(topology.BudgetWindow(status.Window))
	hasLaterExcess := false
	for window := range topology.BudgetWindow(horizonWindowCount) {
		later, _ := leader.GetWindowStatus(topology.BudgetWindow(status.Window+1) + window)
		hasLaterExcess = hasLaterExcess || later.Committed > later.Cap
	}
	changedAt := clock.Millis(w.bill.getNewest().latest) * clock.Second
	switch {
	case w.bill.hasChanges() && now <= max(w.haltedAt, changedAt)+countingTime:
		w.mayExceedCap = true
	case current.Committed <= current.Cap+1:
		w.mayExceedCap = w.mayExceedCap && hasLaterExcess
	case !w.mayExceedCap && float64(current.Committed-current.Cap) > w.findHighestHiddenSpend():
		w.result.AddViolation(checker.Budget, "at %d ms, the ledger's status has %d micro-dollars committed, and the cap is %d", now, current.Committed, current.Cap)
	}
}

// checkPendingCap checks that steer status shows a lowered cap as pending while committed, the oracle's figure for window, exceeds it.
func (w *spendWatcher) checkPendingCap(window topology.BudgetWindow, committed float64) {
	leader, newest := w.findLeader(), w.bill.getNewest()
	start := int((w.topology.Windows.StartOf(window) - w.topology.Windows.Origin) / clock.Second)
	if leader == nil || !w.bill.hasChanges() || !newest.isCommitmentKnown || newest.earliest < start {
		return
	}
	limit, _ := newest.GetCap(window)
	replacedLimit, _ := w.bill.periods[len(w.bill.periods)-2].GetCap(window)
	var status message.NodeStatus
	leader.FillStatus(w.topology.Windows.Origin+w.simulation.Cluster.Now(), &status)
	isCurrent := status.Ledger.CommittedMicros > 0 && leader.GetHistory().GetCurrent().Version == newest.Version
	if isCurrent && limit < replacedLimit && committed > float64(limit) && !status.Ledger.IsCapPending {
		w.result.AddViolation(checker.Budget, "at %d ms, %.0f micro-dollars are committed, and the lowered cap of %d is not pending",
			w.simulation.Cluster.Now(), committed, limit)
	}
}

// checkBounds checks that no round has counted less than the PoPs had billed. Pacing hides most such errors from the cap.
func (w *spendWatcher) checkBounds() {
	for _, bound := range w.bounds {
		if lowest := w.bill.sumLowest(bound.fromSecond, bound.untilSecond); float64(bound.micros) < lowest && float64(bound.micros) < lowest-w.sumHiddenSpend(bound.untilSecond) {
			w.result.AddViolation(checker.Budget, "the ledger's bound for the seconds from %d to %d is %d micro-dollars, and the PoPs billed %.0f",
				bound.fromSecond, bound.untilSecond, bound.micros, lowest)
			return
		}
	}
}

// sumHiddenSpend returns the spend that the last rising readings of a round that covers untilSecond have left out. The ledger trusts those.
func (w *spendWatcher) sumHiddenSpend(untilSecond int) (total float64) {
	for id := range w.readings {
		var hidden, billed, shown float64
		log, billedUntil := &w.readings[id], 0
		for _, reading := range log.sent {
			second := int((clock.Millis(reading.MeteredAtMs) - w.topology.Windows.Origin) / clock.Second)
			if second < billedUntil || second > untilSecond+int(maxCheckpointAge/clock.Second)+1 || reading.MeterEpoch != log.sent[0].MeterEpoch {
				continue
			}
			for ; billedUntil < min(second, len(w.bill.initialMicros)); billedUntil++ {
				billed += float64(w.bill.initialMicros[billedUntil][id])
			}
			// The ledger drops a false jump of the counter.
			if cost := float64(computeReadingCost(&w.topology.Pops[id], reading)); cost > shown && cost <= 2*billed {
				// The round may have applied any of the readings from untilSecond on.
				if shown = cost; second < untilSecond || billed-shown > hidden {
					hidden = billed - shown
				}
			}
		}
		total += max(0, hidden)
	}
	return total * w.bill.multiplyRises(0)
}

// findHighestHiddenSpend returns the highest result of sumHiddenSpend in the current window.
func (w *spendWatcher) findHighestHiddenSpend() (highest float64) {
	now, length := w.simulation.Cluster.Now(), w.topology.Windows.Length
	for at := now - now%length; at < now-maxCheckpointAge; at += clock.Second {
		highest = max(highest, w.sumHiddenSpend(int(at/clock.Second)))
	}
	return highest
}

// checkCaps is the checker's test of each window, at the prices and caps that operators have set since the start.
func (w *spendWatcher) checkCaps() {
	length := int(w.topology.Windows.Length / clock.Second)
	for window := range len(w.bill.initialMicros)/length + 1 {
		limit, _ := w.bill.findLimit(topology.BudgetWindow(window))
		if lowest := w.bill.sumLowest(window*length, (window+1)*length); lowest > float64(limit) && w.bill.hasChanges() {
			w.result.AddViolation(checker.Budget, "window %d has billed %.0f micro-dollars, and its limit is %d", window, lowest, limit)
		}
	}
}

// checkRecordedSpend checks what steer spend shows, in each window and in all. Any excess over the bill is money that the viewers
// cannot use.
func (w *spendWatcher) checkRecordedSpend() {
	leader := w.findLeader()
	if leader == nil {
		return
	}
	now := w.simulation.Cluster.Now()
	applied := slices.Clone(w.readings)
	for pop := range applied {
		applied[pop].delivered = nil
		if applied[pop].isTruthful(w.bill, topology.PopID(pop)) {
			applied[pop].delivered = slices.Clone(w.readings[pop].delivered)
			// The newest readings are still in the leader's queue.
			applied[pop].dropSince(now - 4*clock.Second)
			applied[pop].dropNewest()
		}
	}
	check := func(provider int, recorded int64, fromSecond, untilSecond int) {
		lowest, highest := w.sumReadSeconds(applied, provider, fromSecond, untilSecond)
		if float64(recorded) > highest+w.bill.getRoundingError() || float64(recorded) < lowest-w.bill.getRoundingError() {
			w.result.AddViolation(Liveness, "at %d ms, the ledger has recorded %d micro-dollars of %s for the seconds from %d to %d, and its PoPs have billed %.0f to %.0f",
				now, recorded, w.topology.Deployment.Providers[provider].Name, fromSecond, untilSecond, lowest, highest)
		}
	}
	getSecond := func(unixMs int64) int { return int((clock.Millis(unixMs) - w.topology.Windows.Origin) / clock.Second) }
	var recordedMicros int64
	periods := leader.ListSpendPeriods(0, math.MaxInt64)
	for provider := range w.topology.Deployment.Providers {
		var totalMicros int64
		for _, period := range periods {
			recorded := sliceutil.Extend(period.ProviderMicros, provider+1)[provider]
			totalMicros += recorded
			check(provider, recorded, getSecond(period.FromMs), getSecond(period.UntilMs))
		}
		check(provider, totalMicros, 0, int(now/clock.Second))
		recordedMicros += totalMicros
	}
	if billedMicros := w.bill.sumLowest(0, math.MaxInt); !w.bill.hasChanges() && float64(recordedMicros) > billedMicros {
		w.result.AddViolation(Liveness, "at %d ms, the ledger has recorded %d micro-dollars, and the PoPs have billed %.0f", now, recordedMicros, billedMicros)
	}
}

// sumReadSeconds returns the bounds of what the readings of provider show of the scenario seconds [from, until).
func (w *spendWatcher) sumReadSeconds(readings []readingLog, provider, from, until int) (lowest, highest float64) {
	for id := range readings {
		pop := topology.PopID(id)
		if w.topology.Pops[pop].Provider != provider {
			continue
		}
		log := &readings[id]
		billed := w.bill.widenChanges(log.findNeighbors)
		beforeStart, afterStart := log.findNeighbors(from)
		beforeEnd, afterEnd := log.findNeighbors(until)
		popLowest, _ := billed.sumPopSeconds(pop, afterStart, beforeEnd)
		_, popHighest := billed.sumPopSeconds(pop, beforeStart, afterEnd)
		lowest += popLowest
		highest += popHighest
	}
	return lowest, highest
}
