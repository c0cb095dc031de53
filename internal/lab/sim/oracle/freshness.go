package oracle

import (
	"cmp"
	"maps"
	"math"
	"path"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	maxTelemetryAge = 15 * clock.Second
	// maxDatingError covers the drift of an edge's clock since the echoed directive.
	maxDatingError = clock.MaxSkew
	never          = clock.Millis(math.MinInt32)
)

type cohortState struct {
	name string
	// delayEvents are the events that make the cohort's players report old measurements.
	delayEvents []*scenario.Event
	// hasNetworkDelay means that a player sends its message before the SentAt of the exchange.
	hasNetworkDelay bool
	// measuredAt is the true time of the newest measurement that reached an edge.
	measuredAt clock.Millis
	// measuredAtByEdge is the same for each edge.
	measuredAtByEdge map[topology.NodeID]clock.Millis
	// estimates has the last throughput estimate of each standard player's session at each edge.
	estimates map[edgeSession]datedEstimate
}

type datedEstimate struct {
	value     uint32
	changedAt clock.Millis
}

func newCohortState(name string, events []scenario.Event) *cohortState {
	state := &cohortState{name: name, measuredAt: never, measuredAtByEdge: map[topology.NodeID]clock.Millis{}, estimates: map[edgeSession]datedEstimate{}}
	for index := range events {
		if isMatch, _ := path.Match(events[index].Cohorts, name); isMatch && events[index].Delay > 0 {
			state.delayEvents = append(state.delayEvents, &events[index])
		}
	}
	return state
}

func (o *Oracle) recordMeasurements(exchange *engine.Exchange) {
	for index := range exchange.Reports {
		report := &exchange.Reports[index]
		// A joiner's first report says nothing about the delivery; a later one says that it is still waiting.
		if report.Flags&player.HasBuffer == 0 || report.Path == topology.NoPop && report.HeldIssuedAt == 0 {
			continue
		}
		o.cohorts[report.Cohort].recordPlayerMeasurement(exchange)
	}
	for index := range exchange.Polls {
		switch poll := &exchange.Polls[index]; {
		case poll.EstimateKbps > 0 && poll.State.Kind == player.Standard:
			cohort := o.cohorts[poll.State.Cohort]
			cohort.recordMeasurement(exchange.Process, cohort.dateStandardPoll(exchange, poll))
		case poll.EstimateKbps > 0 || poll.Measurement.Flags != 0:
			o.cohorts[poll.State.Cohort].recordPlayerMeasurement(exchange)
		}
	}
	for index := range exchange.Records {
		// A simulated PoP dates its log lines on the true clock.
		record := &exchange.Records[index]
		cohort := o.cohorts[record.State.Cohort]
		loggedAt := record.Measurement.At - o.topology.Windows.Origin
		cohort.recordMeasurement(exchange.Process, loggedAt)
		// The edge passes the timestamp on, and checkEventTimes converts it as a time of the edge's clock.
		edge := exchange.Process
		cohort.measuredAtByEdge[edge.ID] = max(cohort.measuredAtByEdge[edge.ID], min(exchange.HandledAt, loggedAt-edge.GetClockError()))
	}
}

// dateStandardPoll returns the time of the newest measurement in poll. An estimate has no time but that of the first poll
// that carried it to the edge.
func (c *cohortState) dateStandardPoll(exchange *engine.Exchange, poll *polling.Poll) clock.Millis {
	sentAt := exchange.SentAt
	key := edgeSession{exchange.Process, poll.State.Session}
	estimate := c.estimates[key]
	if value := cmp.Or(poll.EstimateDigest, poll.EstimateKbps); value != estimate.value {
		estimate = datedEstimate{value, max(estimate.changedAt, sentAt)}
		c.estimates[key] = estimate
	}
	// The edge has copied the estimate into poll.Measurement.
	if poll.Measurement.Flags&^player.HasThroughput != 0 {
		return sentAt
	}
	return estimate.changedAt
}

func (c *cohortState) recordPlayerMeasurement(exchange *engine.Exchange) {
	measuredAt := exchange.SentAt
	for _, event := range c.delayEvents {
		intensity := event.ComputeIntensity(exchange.SentAt.Duration())
		if c.hasNetworkDelay {
			intensity = min(intensity, event.ComputeIntensity((exchange.SentAt - player.ReplyTimeout).Duration()))
		}
		delay := clock.Millis(float64(event.Delay.Milliseconds()) * intensity)
		measuredAt = min(measuredAt, exchange.SentAt-delay)
	}
	c.recordMeasurement(exchange.Process, measuredAt)
}

func (c *cohortState) recordMeasurement(edge *cluster.Process, measuredAt clock.Millis) {
	c.measuredAt = max(c.measuredAt, measuredAt)
	c.measuredAtByEdge[edge.ID] = max(c.measuredAtByEdge[edge.ID], measuredAt)
}

// isStale reports whether no edge has received a measurement of cohort that was fresh at the time at.
func (o *Oracle) isStale(cohort *cohortState, at clock.Millis) bool {
	if at-cohort.measuredAt <= maxTelemetryAge {
		return false
	}
	o.recordPendingMeasurements()
	return at-cohort.measuredAt > maxTelemetryAge
}

func (o *Oracle) recordPendingMeasurements() {
	for _, exchange := range o.simulation.ListHandledExchanges() {
		o.recordMeasurements(exchange)
	}
}

// checkEventTimes checks that edge dates no event later than the newest measurement that it has had of the cohort.
func (o *Oracle) checkEventTimes(edge *cluster.Process, batch *message.EventBatch) {
	baseAt := clock.Millis(batch.BaseMs) - o.topology.Windows.Origin - edge.GetClockError()
	cohorts := o.cohortsByRegion[batch.Region]
	var event telemetry.Event
	for data := range slices.Chunk(batch.Events, telemetry.EventSize) {
		event.Decode(data)
		cohort := cohorts[event.CohortIndex]
		datedAt := baseAt - clock.Millis(event.Age)*telemetry.EventTimeUnit
		if datedAt > cohort.measuredAtByEdge[edge.ID]+maxDatingError {
			o.recordPendingMeasurements()
		}
		if measuredAt := cohort.measuredAtByEdge[edge.ID]; datedAt > measuredAt+maxDatingError {
			o.result.AddViolation(checker.Freshness, "%s dated a measurement of %s at %d ms; its newest was from %d ms", edge, cohort.name, datedAt, measuredAt)
			return
		}
	}
}

// issueTime identifies the instant at which an edge issued a directive.
type issueTime struct {
	clock    player.ClockID
	issuedAt clock.Millis
}

// issuance is the true time of a directive, and the ban that its edge was under.
type issuance struct {
	at      clock.Millis
	edgeBan raiseBan
}

// checkRaises checks that no player's ceiling rose by a directive that was issued while its cohort was stale, or its edge was
// frozen or without the ledger.
func (o *Oracle) checkRaises() {
	c := o.simulation.Cluster
	o.sampleFreezes()
	for _, raise := range o.simulation.Plant.TakeRaises() {
		issued, isKnown := o.issueTimes[issueTime{raise.Directive.Clock, raise.Directive.IssuedAt}]
		if !isKnown {
			issued.at = c.Now()
		}
		cohort := o.cohorts[raise.Cohort]
		if ban := o.findBan(cohort, issued.at, issued.edgeBan); ban.kind != "" {
			o.result.AddViolation(ban.kind, "at %d ms, an edge raised a session of %s from %d to %d kbit/s; %s",
				issued.at, cohort.name, raise.BeforeKbps, raise.AfterKbps, ban.reason)
		}
	}
	maps.DeleteFunc(o.issueTimes, func(_ issueTime, issued issuance) bool { return c.Now()-issued.at > 2*player.ReplyTimeout })
	c.Schedule(c.Now()+plant.StepMs, o.checkRaises)
}

func (o *Oracle) checkDecisionFreshness(applied history.Record) {
	if cohort := o.cohortByName[applied.Cohort]; o.isStale(cohort, clock.Millis(applied.TimeMs)) {
		o.result.AddViolation(checker.Freshness, "at %d ms, %s applied sequence %d of %s, which is no hold; its newest measurement was from %d ms",
			applied.TimeMs, applied.Edge, applied.Sequence, cohort.name, cohort.measuredAt)
	}
}

// checkDirectives checks that an edge gives no session of a stale cohort a higher ceiling than its report echoes, even
// in a reply that the player misses.
func (o *Oracle) checkDirectives(exchange *engine.Exchange) {
	o.recordMeasurements(exchange)
	for index := range exchange.Polls {
		poll := &exchange.Polls[index]
		o.issueTimes[issueTime{poll.State.Ceiling.Clock, poll.RepliedAt}] = issuance{exchange.HandledAt, o.findEdgeBan(exchange.Process, exchange.HandledAt)}
	}
	for index := range exchange.Reports {
		report := &exchange.Reports[index]
		o.sessions[edgeSession{exchange.Process, report.Session}] = knownSession{report.Cohort, report.Held.Kbps}
		o.checkCeiling(edgeSession{exchange.Process, report.Session}, exchange.HandledAt, &exchange.Directives[index])
	}
}

// checkPushes does the same for pushes, against the last ceiling that their edge has issued.
func (o *Oracle) checkPushes(pushes *engine.Pushes) {
	for index := range pushes.ToPlayers {
		push := &pushes.ToPlayers[index]
		key := edgeSession{pushes.Process, push.Session}
		handledAt := push.Directive.IssuedAt - o.topology.Windows.Origin - pushes.Process.GetClockError()
		o.checkCeiling(key, handledAt, &push.Directive)
		o.checkMove(move{pushes.Process, o.sessions[key].cohort, push.Path, push.Directive.MoveTo, handledAt, push.Directive.IssuedAt})
	}
}

type edgeSession struct {
	edge    *cluster.Process
	session uint64
}

// knownSession is what one edge knows of a session.
type knownSession struct {
	cohort      topology.CohortID
	ceilingKbps uint32
}

func (o *Oracle) checkCeiling(key edgeSession, handledAt clock.Millis, directive *player.Directive) {
	kbps := directive.Ceiling.Kbps
	if kbps == 0 {
		return
	}
	known := o.sessions[key]
	o.sessions[key] = knownSession{known.cohort, kbps}
	edgeBan := o.findEdgeBan(key.edge, handledAt)
	o.issueTimes[issueTime{directive.Clock, directive.IssuedAt}] = issuance{handledAt, edgeBan}
	if known.ceilingKbps == 0 || kbps <= known.ceilingKbps {
		return
	}
	cohort := o.cohorts[known.cohort]
	if ban := o.findBan(cohort, handledAt, edgeBan); ban.kind != "" {
		o.result.AddViolation(ban.kind, "at %d ms, %s took a session of %s from %d to %d kbit/s; %s",
			handledAt, key.edge, cohort.name, known.ceilingKbps, kbps, ban.reason)
	}
}
