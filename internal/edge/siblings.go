package edge

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/node"
	"kiwara.example/steer/internal/sliceutil"
	"kiwara.example/steer/internal/topology"
)

const (
	// cutOffTimeout is the silence after which an edge counts as cut off from a role or a sibling.
	cutOffTimeout  = 3 * clock.Second
	healthInterval = clock.Second / 2
	// healthierDelay is how long a sibling must stay healthier. It exceeds the time by which two edges differ in
	// noticing an outage or a recovery that affects both.
	healthierDelay clock.Millis = 1500
)

type health struct {
	hasTokens, hasBatches, hasAllowance bool
}

// isWorseThan reports whether other hears a strict superset of the roles that h hears.
func (h health) isWorseThan(other health) bool {
	return h != other && (other.hasTokens || !h.hasTokens) && (other.hasBatches || !h.hasBatches) &&
		(other.hasAllowance || !h.hasAllowance)
}

// siblingTracker decides when to send players to another edge. An outage of a whole role affects all siblings
// alike, and then moving sessions would only charge them to two allowances.
type siblingTracker struct {
	env      node.Environment
	topology *topology.Topology
	siblings []sibling
	sentAt   clock.Millis
	// worseSince is the time since which a sibling is healthier, or 0.
	worseSince clock.Millis
	// isolatedSince is the time since which the edge hears neither pop-agents nor siblings, or 0.
	isolatedSince clock.Millis
	// hasWrongClock is the last argument of SetWrongClock.
	hasWrongClock bool
	handover      handover
	// arePrepaidSeatsFree is set once the sessions of all earlier incarnations are known to have other seats.
	arePrepaidSeatsFree bool
}

type sibling struct {
	id       topology.NodeID
	health   health
	heardAt  clock.Millis
	seatedAt clock.Millis
	handover handoverReport
}

func newSiblingTracker(env node.Environment) *siblingTracker {
	tracker := &siblingTracker{env: env, handover: handover{isStarting: true}}
	tracker.reconfigure(env.Settings.Topology)
	return tracker
}

func (s *siblingTracker) reconfigure(t *topology.Topology) {
	s.topology = t
	s.handover.sessionCounts = sliceutil.Extend(s.handover.sessionCounts, len(t.Regions))
	var ids []topology.NodeID
	for _, region := range t.ListEdgeRegions(s.env.Self) {
		ids = append(ids, t.Regions[region].Edges...)
	}
	slices.Sort(ids)
	s.siblings = nil
	for _, id := range slices.Compact(ids) {
		if id != s.env.Self {
			s.siblings = append(s.siblings, sibling{id: id})
		}
	}
}

func (s *siblingTracker) record(now clock.Millis, from topology.NodeID, reported *message.EdgeHealth) {
	if index := slices.IndexFunc(s.siblings, func(other sibling) bool { return other.id == from }); index >= 0 {
		s.siblings[index] = sibling{
			from, health{reported.HasTokens, reported.HasBatches, reported.HasAllowance}, now, clock.Millis(reported.SeatedAtMs),
			decodeHandoverReport(reported),
		}
	}
}

func (s *siblingTracker) update(now clock.Millis, own health, wallet *escrow.Wallet, clocks *clockTable) {
	wallet.ExpectDemand(s.updateHandover(now, own, wallet.GetStatus()))
	if s.handover.isRedirecting && s.handover.isDraining {
		own = health{}
	}
	isWorse, isIsolated := false, !own.hasTokens && len(s.siblings) > 0
	for _, other := range s.siblings {
		if now-other.heardAt <= cutOffTimeout {
			isWorse, isIsolated = isWorse || own.isWorseThan(other.health), false
		}
	}
	s.arePrepaidSeatsFree = s.arePrepaidSeatsFree || s.areAllSessionsSeated(now)
	trackSince(&s.worseSince, now, isWorse)
	trackSince(&s.isolatedSince, now, isIsolated)
	if now-s.sentAt >= healthInterval {
		s.sentAt = now
		heardClocks := clocks.heard.ListClocks()
		for _, other := range s.siblings {
			report := &message.EdgeHealth{
				HasTokens: own.hasTokens, HasBatches: own.hasBatches, HasAllowance: own.hasAllowance, SeatedAtMs: int64(s.findSeatedAt(now, wallet)),
				Clock: uint32(clocks.Own), HeardClocks: heardClocks,
			}
			s.encodeHandoverReport(report, other.id, wallet.GetStatus())
			s.env.Send(other.id, report)
		}
	}
}

// SendToSiblings sends payload to each edge that shares a region with this one.
func (e *Edge) SendToSiblings(payload proto.Message) {
	for _, other := range e.siblings.siblings {
		e.env.Send(other.id, payload)
	}
}

// SetWrongClock says whether the edge's clock is proven to disagree with most peers, among them a sibling.
func (e *Edge) SetWrongClock(hasWrongClock bool) { e.siblings.hasWrongClock = hasWrongClock }

func trackSince(since *clock.Millis, now clock.Millis, condition bool) {
	if !condition {
		*since = 0
	} else if *since == 0 {
		*since = now
	}
}

// shouldRedirect reports whether to send a session that arrived at createdAt to a sibling. An isolated edge cannot
// know whether its siblings are any better, so it keeps a playing session that has already been sent back to it,
// unless a wrong clock is the cause of its isolation.
func (s *siblingTracker) shouldRedirect(now, createdAt clock.Millis, isJoiner bool) bool {
	return s.handover.isRedirecting || s.worseSince != 0 && now-s.worseSince >= healthierDelay ||
		s.isolatedSince != 0 && (isJoiner || s.hasWrongClock || createdAt < s.isolatedSince)
}
