package oracle

import (
	"slices"

	"kiwara.example/steer/internal/checker"
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/history"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/sim/cluster"
)

// minCommittedShare is the share of the next window's cap, or of the edges' demand if that is lower, that they must
// hold once stranded money has returned.
const minCommittedShare = 0.5

// seatReleaseTime is the time from a stopping edge's last request until the ledger has released its seats: the restart,
// the successor's first acknowledgement and a directive's lifetime.
const seatReleaseTime = 19 * clock.Second

// budgetWatcher checks committed spend: the bill so far plus everything that the edges are still allowed to spend.
// Pacing keeps the bill itself under the cap in most runs, so the bill alone would hide most faults of the escrow.
type budgetWatcher struct {
	*Oracle
	terms         *escrow.Terms
	limit, billed money.Micros
	edges         map[*cluster.Process]*edgeAccount
	// meterEpochs has each PoP's last epoch. meterResetAt is when one last changed.
	meterEpochs  map[uint32]uint64
	meterResetAt clock.Millis
}

type edgeAccount struct {
	incarnation uint64
	// startedAt is the time of the incarnation's first message, and seatedAt that of the last request with no lack of seats.
	startedAt, seatedAt clock.Millis
	// request and held are the edge's newest request and allowance, which may be an earlier incarnation's.
	request  *message.AllowanceRequest
	held     *message.Allowance
	recent   []replacedAllowance
	issued   map[uint64]issuedDirective
	inFlight []cluster.Message
	// stoppingAt is the time of the last request that the edge sent during a graceful stop, and stoppingSeatRate the
	// seats that it then held or was committed to.
	stoppingAt       clock.Millis
	stoppingSeatRate money.Rate
}

func watchBudget(o *Oracle) *budgetWatcher {
	w := &budgetWatcher{
		Oracle: o, terms: escrow.NewTerms(o.topology), limit: money.FromDollars(o.topology.Deployment.Budget.CapDollars),
		edges: map[*cluster.Process]*edgeAccount{}, meterEpochs: map[uint32]uint64{}, meterResetAt: never,
	}
	c := o.simulation.Cluster
	for _, edge := range c.ListProcesses(config.RoleEdge) {
		w.edges[edge] = &edgeAccount{issued: map[uint64]issuedDirective{}}
	}
	c.AddInterceptor(w.observeMessage)
	o.simulation.OnRecord = append(o.simulation.OnRecord, func(record history.Record) { w.billed += money.Micros(record.Micros) })
	o.simulation.OnReply = append(o.simulation.OnReply, w.recordDirectives, w.checkPrepaidJoins)
	c.Schedule(0, w.checkCommitments)
	return w
}

func (w *budgetWatcher) observeMessage(m *cluster.Message) {
	if account := w.edges[m.From]; account != nil && account.incarnation != m.Header.Incarnation {
		account.incarnation, account.startedAt = m.Header.Incarnation, m.SentAt
	}
	switch payload := m.Payload.(type) {
	case *message.AllowanceRequest:
		account := w.edges[m.From]
		if account.request = payload; payload.IsStopping {
			account.stoppingAt = m.SentAt
			account.stoppingSeatRate = max(escrow.DecodeSchedule(account.held.GetSchedule()).FinalRate(), money.Rate(payload.Commitment.GetFloorRate()))
		}
		w.recordSeats(m.From, m.SentAt)
	case *message.Allowance:
		if account := w.edges[m.To]; !m.IsLost {
			account.inFlight = append(account.inFlight, *m)
		}
	case *message.MeterReadings:
		for _, reading := range payload.Readings {
			if epoch, isKnown := w.meterEpochs[reading.Pop]; isKnown && epoch != reading.MeterEpoch {
				w.meterResetAt = m.SentAt
			}
			w.meterEpochs[reading.Pop] = reading.MeterEpoch
		}
	}
}

// getSchedule returns the allowance that the edge holds at now, or will hold when it next reads its socket.
func (a *edgeAccount) getSchedule(now clock.Millis) escrow.Schedule {
	a.inFlight = slices.DeleteFunc(a.inFlight, func(m cluster.Message) bool {
		allowance := m.Payload.(*message.Allowance)
		if m.DeliverAt < now && allowance.Version >= a.held.GetVersion() {
			a.held, a.recent = allowance, append(a.recent, replacedAllowance{a.held, now})
		}
		return m.DeliverAt < now
	})
	if a.held.GetIncarnation() != a.incarnation {
		return escrow.NewConstant(0)
	}
	return escrow.DecodeSchedule(a.held.GetSchedule())
}

// sumAllowances returns what the running edges may spend in the true times [from, until).
func (w *budgetWatcher) sumAllowances(from, until clock.Millis) money.Micros {
	c := w.simulation.Cluster
	var total money.Micros
	for edge, account := range w.edges {
		if schedule, offset := account.getSchedule(c.Now()), w.topology.Windows.Origin+edge.GetClockError(); edge.GetNode() != nil {
			total += schedule.Integrate(offset+from, offset+until).RoundUp() - 1
		}
	}
	return total
}

// checkCommitments runs at each whole second, when the PoPs have billed all earlier ones.
func (w *budgetWatcher) checkCommitments() {
	c, length := w.simulation.Cluster, w.topology.Windows.Length
	now := c.Now()
	if now%length == 0 {
		w.billed = 0
	}
	end := now - now%length + length
	// A wallet stays escrow.Guard away from each step of its allowance.
	for index, committed := range []money.Micros{
		w.billed + w.sumAllowances(now+escrow.Guard, end-escrow.Guard), w.sumAllowances(end+escrow.Guard, end+length-escrow.Guard),
	} {
		if committed > w.limit {
			w.result.AddViolation(checker.Budget, "at %d ms, the bill and the edges' allowances commit %d micro-dollars of window %d, and the cap is %d",
				now, committed, int(now/length)+index, w.limit)
		}
	}
	w.checkDirectiveCosts(now)
	c.Schedule(now+clock.Second, w.checkCommitments)
}

// checkMoneyIsInUse checks that the edges' allowances cover their demand, as far as the cap can. It looks at the next
// window if that is near, because the current one may be spent. It also does after a meter reset in the current
// window, which makes the ledger's upper bound of the unmetered spend final.
//
// A graceful stop can outlast the last fault. Until seatReleaseTime after its end, the seats of the stopped incarnation
// count as in use, because its sessions may still occupy them. The check is repeated recoveryTime after its end.
func (w *budgetWatcher) checkMoneyIsInUse() {
	now, length := w.simulation.Cluster.Now(), w.topology.Windows.Length
	start, duration := min(now-now%length+length, now+clock.Minute), min(length, clock.Minute)
	if w.meterResetAt >= now-now%length {
		start = now - now%length + length
	}
	var demand money.Micros
	var reservedRate money.Rate
	for _, edge := range w.simulation.Cluster.ListProcesses(config.RoleEdge) {
		account := w.edges[edge]
		if grantedAt := clock.Millis(account.held.GetVersion()) - w.topology.Windows.Origin; now-grantedAt > maxConfirmationAge {
			w.result.AddViolation(Liveness, "at %d ms, the newest allowance of %s is from %d ms", now, edge, grantedAt)
		}
		if dueAt := account.stoppingAt + recoveryTime; account.stoppingAt > 0 && dueAt > now && dueAt < clock.FromDuration(w.simulation.Scenario.Duration) {
			if now < account.stoppingAt+seatReleaseTime {
				reservedRate += account.stoppingSeatRate
			}
			w.simulation.Cluster.Schedule(dueAt, w.checkMoneyIsInUse)
		}
		demand += money.Rate(account.request.GetDemandRate()).CostOver(duration)
	}
	expected := min(demand, w.limit.RateOver(length).CostOver(duration))
	// A window also pays for filling the buffers at its start, which is a large part of a short one.
	bufferSeconds := money.Micros(w.simulation.Scenario.Player.MaxBuffer.Seconds())
	committed := w.sumAllowances(start, start+duration) + bufferSeconds*w.sumAllowances(start, start+clock.Second)
	committed += reservedRate.CostOver(duration + clock.Millis(bufferSeconds)*clock.Second)
	if float64(committed) < minCommittedShare*float64(expected) {
		w.result.AddViolation(Liveness, "at %d ms, the edges hold %d micro-dollars for the %d ms from %d ms, and could use %d",
			now, committed, duration, start, expected)
	}
}
