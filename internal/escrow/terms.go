package escrow

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/numeric"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/topology"
)

const (
	// Guard is the largest clock offset between an edge and a PoP: the links PoP, pop-agent, ledger, edge.
	Guard = 3 * clock.MaxSkew
	// RequestInterval is the period of an edge's requests.
	RequestInterval = clock.Second / 2
	// ConfirmationTimeout is the age of the newest answered request beyond which the budget is unconfirmed.
	ConfirmationTimeout = 5 * clock.Second
	// BacklogPeriod is the shortest period that AllowanceRequest.BacklogMicros covers.
	BacklogPeriod = 7 * RequestInterval
	// GrowthPeriod is the period that AllowanceRequest.ViewersPerSecond covers.
	GrowthPeriod = 12 * RequestInterval
	// maxBurstDivisor limits the burst bucket to this fraction of a budget window.
	maxBurstDivisor = 20
)

// Terms is the cost model that edges and the ledger share. It follows from one version of the deployment.
type Terms struct {
	Topology *topology.Topology
	// SeatKbps is the most that a player at the lowest rung downloads, retries included.
	SeatKbps                                                int64
	Segment, MaxBuffer, Hold, ReportInterval, RetryInterval clock.Millis
	// MinHold is the shortest hold of a directive. It outlasts one lost reply.
	MinHold clock.Millis
	// Lifetime is the time from issuing a directive until the player is at the lowest rung.
	Lifetime clock.Millis
	// MaxBurst is the greatest depth of an edge's burst bucket, as a duration at the current rate of its allowance.
	MaxBurst clock.Millis
	// RetryReserve pays for the failed requests of one report interval, as a duration at the rate of an allowance.
	RetryReserve clock.Millis
	// tailFactors[k] is the highest share of a ceiling's excess over the lowest rung that remains after k steps down.
	tailFactors []float64
}

// NewTerms derives the terms of t.
func NewTerms(t *topology.Topology) *Terms {
	configured, ladder := t.Deployment.Player, t.Ladder
	terms := &Terms{
		Topology: t, Segment: clock.FromDuration(configured.SegmentDuration),
		MaxBuffer: clock.FromDuration(configured.MaxBuffer), Hold: clock.FromDuration(configured.DirectiveHold),
		ReportInterval: clock.FromDuration(configured.ReportInterval),
		RetryInterval:  clock.FromDuration(configured.RetryInterval),
		tailFactors:    []float64{1},
	}
	terms.SeatKbps = int64(ladder[0]) + numeric.DivideRoundingUp(int64(ladder[0])*int64(terms.Segment), int64(terms.RetryInterval))
	terms.RetryReserve = terms.Segment * clock.Millis(numeric.DivideRoundingUp(int64(terms.ReportInterval), int64(terms.RetryInterval)))
	terms.MinHold = min(terms.Hold, 2*terms.ReportInterval+player.ReplyTimeout/2)
	terms.MaxBurst = min(terms.MaxBuffer, t.Windows.Length/maxBurstDivisor)
	for stepCount := 1; stepCount < len(ladder)-1; stepCount++ {
		factor := 0.0
		for rung := stepCount + 1; rung < len(ladder); rung++ {
			factor = max(factor, float64(ladder[rung-stepCount]-ladder[0])/float64(ladder[rung]-ladder[0]))
		}
		terms.tailFactors = append(terms.tailFactors, factor)
	}
	terms.Lifetime = terms.Hold + clock.Millis(len(terms.tailFactors)-1)*player.StepInterval
	return terms
}

// ComputePrepaidRate returns the floor rate that edge may use without an allowance.
func (t *Terms) ComputePrepaidRate(edge topology.NodeID) money.Rate {
	node := t.Topology.FindNode(edge)
	if node == nil {
		return 0
	}
	var price money.Price
	for _, region := range node.RegionIDs {
		for _, id := range t.Topology.Regions[region].Pops {
			if pop := &t.Topology.Pops[id]; !pop.Premium {
				price = max(price, pop.Price)
			}
		}
	}
	return price.RateAt(t.SeatKbps * int64(node.PrepaidSeats))
}

// BuildEnvelope returns the highest cost of directives that sum to rate, cost floor at the lowest rung, and hold
// until holdUntil.
func (t *Terms) BuildEnvelope(rate, floor money.Rate, holdUntil clock.Millis) Schedule {
	envelope := make(Schedule, 0, len(t.tailFactors)+1)
	if rate > floor {
		for stepCount, factor := range t.tailFactors {
			envelope = envelope.AppendStep(holdUntil+clock.Millis(stepCount)*player.StepInterval, floor+(rate-floor).Scale(factor)+1)
		}
	}
	return envelope.AppendStep(Forever, floor)
}

// DecodeCommitment returns the envelope of commitment on any PoP's clock. seatLimit is the floor up to which the edge
// may add seats while the directives run out.
func (t *Terms) DecodeCommitment(commitment *message.Commitment, seatLimit money.Rate) Schedule {
	floor, holdUntil := money.Rate(commitment.GetFloorRate()), clock.Millis(commitment.GetHoldUntilMs())+Guard
	rate := money.Rate(commitment.GetRate())
	envelope := t.BuildEnvelope(rate, max(floor, min(rate, seatLimit)), holdUntil)
	return envelope.SwitchAt(holdUntil+t.Lifetime-t.Hold, NewConstant(floor))
}

// findLimit returns the highest rate whose envelope from holdUntil stays within allowance at all times after from.
func (t *Terms) findLimit(allowance Schedule, from, holdUntil clock.Millis) (limit, floor money.Rate) {
	floor, _ = allowance.FindRange(from, Forever)
	limit, _ = allowance.FindRange(from, holdUntil)
	for stepCount, factor := range t.tailFactors {
		lowest, _ := allowance.FindRange(from, holdUntil+clock.Millis(stepCount)*player.StepInterval)
		if excess := float64(lowest-floor) / factor; excess < float64(limit-floor) {
			limit = floor + money.Rate(excess)
		}
	}
	return limit, floor
}
