package ledger

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// rebuildAccounts returns the accounts of recovered, and the spend up to now. The current window's is the lower of two upper
// bounds, that of the receipts and that of the meters. For a time that neither a reading nor a known liability covers, both
// count the most that the PoPs can have sent. They count at most the cap, unless the meters or a receipt show more.
func (e *evidence) rebuildAccounts(recovered *State, isComplete bool, now clock.Millis) *message.RebuiltAccounts {
	windows := recovered.model.Topology.Windows
	window := windows.WindowAt(now - spending.Guard)
	m := newMeter(recovered)
	windowStart := windows.StartOf(window)
	// The liabilities bound the spend from coveredFrom on.
	coveredFrom := now - maxRequestAge - checkpointDelay
	if isComplete {
		coveredFrom = recovered.roundAt
	}
	// The newest receipt bounds the spend until receiptAt.
	receiptAt := recovered.roundAt - spending.Guard
	receiptBound := money.Fractional(recovered.spentBound)
	if receiptAt < windowStart {
		receiptAt = windowStart
		receiptBound = 0
	}
	receiptMicros := receiptBound

	meteredUntil := now
	meterBound := money.Fractional(m.openWindow(window).BoundMicros)
	// knownMicros is the part of meterBound that readings show.
	knownMicros := meterBound
	readings := make([]*message.PopMeter, len(m.pops))
	for id := range readings {
		pop := topology.PopID(id)
		chain := e.listReadings(m, pop)
		cost, until, gap := m.replayReadings(pop, chain, windowStart)
		meterBound += money.Fractional(cost)
		knownMicros += money.Fractional(cost)
		if until > windowStart || !m.model.Topology.Deployment.Pops[pop].Retired {
			meteredUntil = min(meteredUntil, until)
			meterBound += m.computeMaxCost(pop, chain, gap+max(0, coveredFrom-until))
			receiptBound += m.computeMaxCost(pop, chain, now-receiptAt)
		}
		readings[id] = &message.PopMeter{LagMs: int64(m.pops[id].lag)}
		if len(chain) > 0 {
			readings[id].Reading = chain[len(chain)-1]
		}
	}
	bound := min(receiptBound, max(money.Fractional(recovered.terms.findHighestCap(windows, window)), knownMicros, receiptMicros))
	if isComplete {
		bound = recovered.computeSpentBound(now - spending.Guard)
	}
	rebuilt := &message.RebuiltAccounts{
		SettingsVersion: recovered.GetSettings().Version, TargetKbps: recovered.targetKbps, SpentBoundMicros: int64(bound.RoundUp()),
	}
	for _, a := range recovered.accounts {
		rebuilt.Accounts = append(rebuilt.Accounts, a.encode())
		meterBound += a.liability.Integrate(max(meteredUntil, coveredFrom), now)
	}
	if e.hasMisdatedMeter() {
		meterBound = bound
	}
	m.openWindow(window).BoundMicros = int64(min(bound, meterBound).RoundUp())
	m.openWindow(window).OverestimatedMicros = 0
	m.checkpoint = findCheckpoint(windows, now)
	rebuilt.Meter = m.encode()
	// bound already covers the spend that the log had only estimated, so the edges' estimates are dropped.
	rebuilt.Meter.Pops = readings
	rebuilt.Meter.Edges = nil
	return rebuilt
}

// hasMisdatedMeter reports whether the lost ledger knew a PoP to have sent bytes that its readings' times do not show.
func (e *evidence) hasMisdatedMeter() bool {
	for _, edge := range e.edges {
		var receipt message.Receipt
		if proto.Unmarshal(edge.request.Receipt, &receipt) == nil && receipt.HasMisdatedMeter {
			return true
		}
	}
	return false
}

// hasMisdatedMeter returns Receipt.HasMisdatedMeter. A short stall is normal for a PoP with few sessions.
func hasMisdatedMeter(committed *message.MeterState) bool {
	return slices.ContainsFunc(committed.Pops, func(pop *message.PopMeter) bool {
		return pop.LagMs != 0 || decodeStall(pop.Stall).measureContradiction() > ratePeriod
	})
}

// listReadings returns the last reading of pop in the log, and the later ones that its pop-agents have kept, oldest first.
func (e *evidence) listReadings(m *meter, pop topology.PopID) (chain []*message.MeterReading) {
	logged := m.pops[pop].getLastReading()
	if logged != nil {
		chain = append(chain, logged)
	}
	configured := &m.model.Topology.Pops[pop]
	for _, reading := range slices.Concat(e.baselines[configured.Agent], e.baselines[configured.StandbyAgent]) {
		if reading = backdateReading(reading, m.pops[pop].lag); topology.PopID(reading.Pop) == pop && reading.MeteredAtMs > logged.GetMeteredAtMs() {
			chain = append(chain, reading)
		}
	}
	slices.SortStableFunc(chain, func(a, b *message.MeterReading) int { return cmp.Compare(a.MeteredAtMs, b.MeteredAtMs) })
	return slices.CompactFunc(chain, func(a, b *message.MeterReading) bool { return a.MeteredAtMs == b.MeteredAtMs })
}

// replayReadings adds the increments of chain to the providers' spend. It returns the cost of those that end after
// windowStart, the time up to which they and the log cover that window, and the total length of the gaps before that time.
func (m *meter) replayReadings(pop topology.PopID, chain []*message.MeterReading, windowStart clock.Millis) (windowCost money.Micros, until, gap clock.Millis) {
	until = max(windowStart, m.pops[pop].getReadAt())
	for index := 1; index < len(chain); index++ {
		previous := chain[index-1]
		next := chain[index]
		from := clock.Millis(previous.MeteredAtMs)
		restartedAt := clock.Millis(next.RestartedAtMs) - m.pops[pop].lag
		if hasFallen := restartedAt >= from && restartedAt < clock.Millis(next.MeteredAtMs); hasFallen || isReset(previous, next) {
			// The bytes before the restart are on no counter, so the whole time counts as a gap.
			if hasFallen && couldHaveSent(previous, next, next.CumulativeBytes, 0) || hasRestarted(previous, next) {
				if hasFallen {
					from = restartedAt
				}
				m.recordProviderSpend(pop, from, clock.Millis(next.MeteredAtMs), 0, next.CumulativeBytes)
			}
			continue
		}
		m.recordProviderSpend(pop, from, clock.Millis(next.MeteredAtMs), previous.CumulativeBytes, next.CumulativeBytes)
		if clock.Millis(next.MeteredAtMs) > windowStart {
			windowCost += computeCost(m.terms.findHighestPrice(pop, from, clock.Millis(next.MeteredAtMs)), previous.CumulativeBytes, next.CumulativeBytes)
			gap += max(0, clock.Millis(previous.MeteredAtMs)-until)
			until = clock.Millis(next.MeteredAtMs)
		}
	}
	return windowCost, until, gap
}

// computeMaxCost returns the cost of the most bytes that a reading of pop could plausibly show for duration. That is
// infinite if neither the deployment nor chain states a capacity.
func (m *meter) computeMaxCost(pop topology.PopID, chain []*message.MeterReading, duration clock.Millis) money.Fractional {
	capacityKbps := int64(m.model.Topology.Deployment.Pops[pop].CapacityKbps)
	for _, reading := range chain {
		capacityKbps = max(capacityKbps, reading.CapacityKbps)
	}
	if capacityKbps == 0 && duration > 0 {
		return money.Fractional(math.Inf(1))
	}
	return money.Fractional(m.terms.findHighestPrice(pop, m.pops[pop].getReadAt(), spending.Forever)) * money.Fractional(computeMaxBytes(capacityKbps, duration)/1e9)
}
