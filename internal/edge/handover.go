package edge

import (
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/topology"
)

const (
	// drainTimeout is how long a draining edge waits for its siblings' allowances. A grant takes two or three ledger rounds.
	drainTimeout = 4 * clock.Second
	// drainMargin allows for players that report late.
	drainMargin = clock.Second / 2
	// startTimeout is how long a starting edge waits for its own allowance.
	startTimeout = 5 * clock.Second
	// returnPeriod is how long after its start an edge requests money for the sessions that may return to it.
	returnPeriod = 2 * startTimeout
)

// handover moves sessions between edges only once the receiver has money for them. Adopted sessions cannot be
// refused, so they would otherwise use up the allowance, and joiners would wait for the next grant.
type handover struct {
	isStarting, isDraining bool
	isRedirecting          bool
	drainingSince          clock.Millis
	// redirectingSince is the time since which a draining edge redirects, or 0.
	redirectingSince clock.Millis
	// reportsDueAt is the latest report time that an overloaded edge requested before redirectingSince.
	reportsDueAt clock.Millis
	// ownDemand is the edge's demand before the sessions that it expects.
	ownDemand escrow.Demand
	// sessionCounts is indexed by RegionID.
	sessionCounts []int
}

// handoverReport is the part of a message.EdgeHealth that handover uses.
type handoverReport struct {
	isStarting, isDraining bool
	share, spare           escrow.Demand
}

// HandOver asks the siblings to request money for the edge's sessions, ahead of a shutdown. Once they have it, or after
// drainTimeout, NeedsSibling is true and every directive sends its player to a sibling. It returns true once each
// player has had its report interval, which an overload may have lengthened, in which to be redirected.
func (e *Edge) HandOver(now clock.Millis) (isDone bool) {
	h := &e.siblings.handover
	if !h.isDraining {
		h.isDraining, h.drainingSince, e.siblings.sentAt = true, now, 0
		e.wallet.ReleaseReserves()
	}
	trackSince(&h.redirectingSince, now, e.NeedsSibling(now))
	doneAt := max(h.redirectingSince+e.getUsualInterval(), h.reportsDueAt) + drainMargin
	if isDone = h.redirectingSince != 0 && (e.sessions.count == 0 || now >= doneAt); isDone {
		e.tokens.close(now)
	}
	return isDone
}

// isAvailable reports whether the sibling takes sessions.
func (other *sibling) isAvailable(now clock.Millis) bool {
	return now-other.heardAt <= cutOffTimeout && !other.handover.isStarting && !other.handover.isDraining
}

// updateHandover returns the demand that the edge expects to have once sessions have moved to it, or zero.
func (s *siblingTracker) updateHandover(now clock.Millis, own health, wallet escrow.Status) escrow.Demand {
	h, age := &s.handover, now-s.env.StartedAt
	if h.isDraining {
		lacksMoney := func(other sibling) bool {
			return other.isAvailable(now) && !other.handover.spare.Covers(s.computeShare(other.id, wallet))
		}
		h.isRedirecting = h.isRedirecting || now-h.drainingSince >= drainTimeout || !slices.ContainsFunc(s.siblings, lacksMoney)
		return escrow.Demand{}
	}
	incoming := s.sumIncoming(now)
	if h.isStarting {
		isReady := own == health{true, true, true} && computeSpare(wallet).Covers(incoming)
		h.isStarting = age < startTimeout && !isReady
		// A sibling's first report may take a handshake and a healthInterval.
		mayHaveTarget := age < 2*healthInterval && len(s.siblings) > 0 ||
			slices.ContainsFunc(s.siblings, func(other sibling) bool { return other.isAvailable(now) })
		h.isRedirecting = h.isStarting && mayHaveTarget
	}
	if incoming.SeatRate == 0 {
		h.ownDemand = escrow.Demand{SeatRate: wallet.SeatRate, Rate: wallet.Demand}
		return escrow.Demand{}
	}
	return h.ownDemand.Add(incoming)
}

// sumIncoming returns the demand of the siblings' sessions that are about to move to this edge.
func (s *siblingTracker) sumIncoming(now clock.Millis) (incoming escrow.Demand) {
	for _, other := range s.siblings {
		if now-other.heardAt <= cutOffTimeout && (other.handover.isDraining || now-s.env.StartedAt < returnPeriod) {
			incoming = incoming.Add(other.handover.share)
		}
	}
	return incoming
}

// computeShare returns the demand that target gets if the sessions of each region are divided evenly among its
// edges, not counting this one if it is draining.
func (s *siblingTracker) computeShare(target topology.NodeID, wallet escrow.Status) escrow.Demand {
	var movedCount, totalCount float64
	for _, region := range s.topology.ListEdgeRegions(s.env.Self) {
		edges, count := s.topology.Regions[region].Edges, float64(s.handover.sessionCounts[region])
		totalCount += count
		if edgeCount := len(edges); slices.Contains(edges, target) {
			if s.handover.isDraining {
				edgeCount--
			}
			movedCount += count / float64(edgeCount)
		}
	}
	return escrow.Demand{SeatRate: wallet.SeatRate, Rate: wallet.Demand}.Scale(movedCount / max(1, totalCount))
}

func computeSpare(wallet escrow.Status) escrow.Demand {
	return escrow.Demand{SeatRate: max(0, wallet.Floor-wallet.SeatRate), Rate: max(0, wallet.Limit-wallet.Rate)}
}

func (s *siblingTracker) encodeHandoverReport(report *message.EdgeHealth, target topology.NodeID, wallet escrow.Status) {
	share, spare := s.computeShare(target, wallet), computeSpare(wallet)
	report.IsStarting, report.IsDraining = s.handover.isStarting, s.handover.isDraining
	report.ShareSeatRate, report.ShareRate = int64(share.SeatRate), int64(share.Rate)
	report.SpareSeatRate, report.SpareRate = int64(spare.SeatRate), int64(spare.Rate)
}

func decodeHandoverReport(report *message.EdgeHealth) handoverReport {
	return handoverReport{
		isStarting: report.IsStarting, isDraining: report.IsDraining,
		share: escrow.Demand{SeatRate: money.Rate(report.ShareSeatRate), Rate: money.Rate(report.ShareRate)},
		spare: escrow.Demand{SeatRate: money.Rate(report.SpareSeatRate), Rate: money.Rate(report.SpareRate)},
	}
}
