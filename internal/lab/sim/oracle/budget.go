package oracle

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// minCommittedShare is the share of the next window's cap, or of the edges' demand if that is lower, that they must
// hold once the money of unreachable edges has returned.
const minCommittedShare = 0.5

// budgetWatcher checks committed spend: the bill so far plus everything that the edges are still allowed to spend.
// Pacing keeps the bill itself under the cap in most runs, so the bill alone would hide most faults of the escrow.
type budgetWatcher struct {
	*Oracle
	model         *spending.CostModel
	limit, billed money.Micros
	edges         map[*cluster.Process]*edgeAccount
	// grants is by session.
	grants map[uint64]*sessionGrant
	// transferred has the reported adoptions, by the clock of their issuer.
	transferred map[player.ClockID]map[adoptionKey]*message.Adoption
	// granted has the last two allowances of each incarnation.
	granted map[uint64][2]*message.Allowance
	// commitments has the last one of each incarnation.
	commitments map[uint64]*message.Schedule
	// settingsVersions is by incarnation.
	settingsVersions map[uint64]reportedVersion
	// firstPrepaidUsers has the first incarnation of each edge that admitted a session without an allowance.
	firstPrepaidUsers map[topology.NodeID]uint64
	// prepaidUntilMs has the SentAtMs of each incarnation's last request with a Version of 0.
	prepaidUntilMs map[uint64]int64
	// receipt is that of the newest allowance.
	receipt []byte
}

// reportedVersion is the settings version in an edge's requests since sinceMs, and the last one that a round has counted.
type reportedVersion struct {
	newest, acknowledged uint64
	sinceMs              int64
}

type adoptionKey struct {
	adopter                                        uint64
	echoedAfterMs, ceilingUntilMs, reservedUntilMs int64
}

type edgeAccount struct {
	incarnation uint64
	// startedAt is the time of the incarnation's first message, and floorsCoveredAt that of the last request with no lack of floor reservations.
	startedAt, floorsCoveredAt clock.Millis
	// request and held are the edge's newest request and allowance, which may be an earlier incarnation's.
	request  *message.AllowanceRequest
	held     *message.Allowance
	inFlight []cluster.Message
	// replaced has the last allowances before held.
	replaced     []heldAllowance
	requestCount int
}

func watchBudget(o *Oracle) *budgetWatcher {
	w := &budgetWatcher{
		Oracle: o, model: spending.NewCostModel(o.topology), limit: money.FromDollars(o.topology.Deployment.Budget.CapDollars),
		edges:  map[*cluster.Process]*edgeAccount{},
		grants: map[uint64]*sessionGrant{}, transferred: map[player.ClockID]map[adoptionKey]*message.Adoption{},
		granted: map[uint64][2]*message.Allowance{}, commitments: map[uint64]*message.Schedule{},
		firstPrepaidUsers: map[topology.NodeID]uint64{}, prepaidUntilMs: map[uint64]int64{}, settingsVersions: map[uint64]reportedVersion{},
	}
	c := o.simulation.Cluster
	for _, edge := range c.ListProcesses(config.RoleEdge) {
		w.edges[edge] = &edgeAccount{}
	}
	c.AddInterceptor(w.observeMessage)
	o.simulation.OnRecord = append(o.simulation.OnRecord, func(record history.Record) { w.billed += money.Micros(record.Micros) })
	o.simulation.OnReply = append(o.simulation.OnReply, w.recordGrants, w.checkPrepaidJoins)
	o.simulation.OnRequest = append(o.simulation.OnRequest, w.recordDepartures, w.dropUndeliveredGrants)
	o.simulation.OnPushes = append(o.simulation.OnPushes, w.recordPushes)
	c.Schedule(0, w.checkCommitments)
	return w
}

func (w *budgetWatcher) observeMessage(m *cluster.Message) {
	for _, p := range []*cluster.Process{m.From, m.To} {
		// A second process under an edge's name starts later.
		if p.Role == config.RoleEdge && w.edges[p] == nil {
			w.edges[p] = &edgeAccount{}
		}
	}
	if account := w.edges[m.From]; account != nil && account.incarnation != m.Header.Incarnation {
		account.incarnation = m.Header.Incarnation
		account.startedAt = m.SentAt
	}
	switch payload := m.Payload.(type) {
	case *message.AllowanceRequest:
		account := w.edges[m.From]
		// A request that has waited for a handshake predates some grants.
		if account.request.GetSentAtMs() != payload.SentAtMs && m.Header.SentAtMs == payload.SentAtMs {
			w.checkGrantCosts(m.From, payload)
		}
		account.request = payload
		w.commitments[payload.Incarnation] = payload.Commitment
		if reported := w.settingsVersions[payload.Incarnation]; payload.SettingsVersion > reported.newest {
			w.settingsVersions[payload.Incarnation] = reportedVersion{payload.SettingsVersion, reported.acknowledged, payload.SentAtMs}
		}
		if payload.Version == 0 {
			w.prepaidUntilMs[payload.Incarnation] = payload.SentAtMs
		}
		w.recordTransfers(payload)
		w.recordFloorCoverage(m.From, m.SentAt)
	case *message.Allowance:
		w.receipt = payload.Receipt
		if reported := w.settingsVersions[payload.Incarnation]; payload.AcknowledgedAtMs >= reported.sinceMs {
			reported.acknowledged = reported.newest
			w.settingsVersions[payload.Incarnation] = reported
		}
		if last := w.granted[payload.Incarnation][1]; payload.Version > last.GetVersion() {
			w.granted[payload.Incarnation] = [2]*message.Allowance{last, payload}
			if payload.Version/int64(clock.Second)%int64(1+len(w.grants)/sessionsPerCheck) == 0 {
				w.checkReleases(payload.Receipt)
			}
		}
		if account := w.edges[m.To]; !m.IsLost && payload.Incarnation == account.incarnation {
			account.inFlight = append(account.inFlight, *m)
		}
	}
}

func (w *budgetWatcher) recordTransfers(request *message.AllowanceRequest) {
	for _, adoption := range request.Adoptions {
		issuer := player.ClockID(adoption.Clock)
		if w.transferred[issuer] == nil {
			w.transferred[issuer] = map[adoptionKey]*message.Adoption{}
		}
		w.transferred[issuer][adoptionKey{request.Incarnation, adoption.EchoedAfterMs, adoption.CeilingUntilMs, adoption.ReservedUntilMs}] = adoption
	}
}

// getSchedule returns the allowance that the edge holds at now, or will hold when it next reads its socket.
func (a *edgeAccount) getSchedule(now clock.Millis) spending.Schedule {
	a.inFlight = slices.DeleteFunc(a.inFlight, func(m cluster.Message) bool {
		allowance := m.Payload.(*message.Allowance)
		if m.DeliverAt < now && allowance.Version >= a.held.GetVersion() {
			if allowance.Version > a.held.GetVersion() {
				a.replaced = append(a.replaced[max(0, len(a.replaced)-maxReplacedCount):], heldAllowance{spending.DecodeSchedule(a.held.GetSchedule()), now})
			}
			a.held = allowance
		}
		return m.DeliverAt < now
	})
	if a.held.GetIncarnation() != a.incarnation {
		return spending.NewConstant(0)
	}
	return spending.DecodeSchedule(a.held.GetSchedule())
}

// sumAllowances returns what the running edges may spend in the true times [from, until).
func (w *budgetWatcher) sumAllowances(from, until clock.Millis) money.Micros {
	c := w.simulation.Cluster
	var total money.Micros
	for edge, account := range w.edges {
		schedule := account.getSchedule(c.Now())
		offset := w.topology.Windows.Origin + edge.GetClockError()
		if edge.GetNode() != nil {
			// An unreachable edge cannot reuse the money of the sessions that have gone to its peers.
			if offset+c.Now()-clock.Millis(account.held.GetRequestMs()) > 2*clock.Second {
				for _, adoption := range w.transferred[player.NewClockID(account.incarnation)] {
					schedule = schedule.Subtract(w.findForfeited(account.held, adoption))
				}
			}
			total += schedule.Integrate(offset+from, offset+until).RoundUp() - 1
		}
	}
	return total
}

// findForfeited returns the part of held that its edge must not spend after adoption.
func (w *budgetWatcher) findForfeited(held *message.Allowance, adoption *message.Adoption) spending.Schedule {
	age := adoption.CeilingUntilMs - held.GetVersion()
	if age < 0 || age > int64(spending.TransferWindow) || w.precedesSecondAllowance(held.GetIncarnation(), adoption) {
		return spending.NewConstant(money.Rate(adoption.FloorRate))
	}
	return spending.NewConstant(money.Rate(adoption.CeilingRate)).Subtract(spending.DecodeSchedule(adoption.Credit))
}

// checkCommitments runs at each whole second, when the PoPs have billed all earlier ones.
func (w *budgetWatcher) checkCommitments() {
	c := w.simulation.Cluster
	length := w.topology.Windows.Length
	now := c.Now()
	if now%length == 0 {
		w.billed = 0
	}
	end := now - now%length + length
	// A spend limiter stays spending.Guard away from each step of its allowance.
	for index, committed := range []money.Micros{
		w.billed + w.sumAllowances(now+spending.Guard, end-spending.Guard), w.sumAllowances(end+spending.Guard, end+length-spending.Guard),
	} {
		if committed > w.limit {
			w.result.AddViolation(checker.Budget, "at %d ms, the bill and the edges' allowances commit %d micro-dollars of window %d, and the cap is %d",
				now, committed, int(now/length)+index, w.limit)
		}
	}
	c.Schedule(now+clock.Second, w.checkCommitments)
}

// checkMoneyIsInUse checks that the running edges' allowances cover their demand, as far as the cap can. It looks at the
// next window if allowances reach that far, because the current one may be spent, or taken by charges that stand in for a meter.
func (w *budgetWatcher) checkMoneyIsInUse() {
	now := w.simulation.Cluster.Now()
	length := w.topology.Windows.Length
	end := now - now%length + length
	var demandRate money.Rate
	held := spending.NewConstant(0)
	for _, edge := range w.simulation.Cluster.ListProcesses(config.RoleEdge) {
		account := w.edges[edge]
		if grantedAt := clock.Millis(account.held.GetVersion()) - w.topology.Windows.Origin; now-grantedAt > maxConfirmationAge {
			w.result.AddViolation(Liveness, "at %d ms, the newest allowance of %s is from %d ms", now, edge, grantedAt)
		}
		held = held.Add(account.getSchedule(now).Max(spending.NewConstant(spending.DecodeSchedule(account.request.GetCommitment()).FinalRate())))
		demandRate += money.Rate(slices.Max(append(slices.Clip(account.request.GetDemandRates()), 0)))
	}
	start := end
	if end+clock.Minute > now+w.model.OutageLength && length > clock.Minute {
		start = now + clock.Minute
	}
	duration := min(length, clock.Minute)
	computeCost := func(schedule spending.Schedule) money.Micros {
		from := w.topology.Windows.Origin + start
		// A window also pays for filling the buffers at its start, which is a large part of a short one.
		return schedule.Integrate(from, from+duration).RoundUp() + schedule.RateAt(from).CostOver(clock.FromDuration(w.simulation.Scenario.Player.MaxBuffer))
	}
	committed := computeCost(held)
	expected := min(demandRate.CostOver(duration), w.limit.RateOver(length).CostOver(duration)-computeCost(w.sumUnreachable()))
	if float64(committed) < minCommittedShare*float64(expected) {
		w.result.AddViolation(Liveness, "at %d ms, the edges hold %d micro-dollars for the %d ms from %d ms, and could use %d",
			now, committed, duration, start, expected)
	}
}

// sumUnreachable returns what the earlier incarnations could spend if they still ran, cut off from all nodes.
func (w *budgetWatcher) sumUnreachable() spending.Schedule {
	earlier := maps.Clone(w.granted)
	for _, edge := range w.simulation.Cluster.ListProcesses(config.RoleEdge) {
		// A new leader cannot know whether its predecessor sent the last committed allowance, which only a receipt shows.
		var receipt message.Receipt
		_ = proto.Unmarshal(w.edges[edge].held.GetReceipt(), &receipt) // The simulated network does not corrupt messages.
		for _, account := range receipt.Accounts {
			if sent := earlier[account.Incarnation][1]; account.Version > sent.GetVersion() {
				earlier[account.Incarnation] = [2]*message.Allowance{sent, {Version: account.Version, Schedule: account.Granted}}
			}
		}
		delete(earlier, w.edges[edge].incarnation)
	}
	total := spending.NewConstant(0)
	for incarnation, last := range earlier {
		schedule := spending.DecodeSchedule(last[0].GetSchedule()).Max(spending.DecodeSchedule(last[1].GetSchedule()))
		factor := w.spend.bill.computeRiseFactor(w.settingsVersions[incarnation].acknowledged)
		total = total.Add(schedule.Max(spending.DecodeSchedule(w.commitments[incarnation])).Scale(factor))
	}
	return total
}
