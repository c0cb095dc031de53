package edge

import (
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// startupGrace is the time after its join from which a viewer who does not play yet counts as stalled.
const startupGrace = 2 * clock.Second

// progress has what the reports of a session have shown so far.
type progress uint8

const (
	// progressHasState means that the player reports its buffer or its stalls.
	progressHasState progress = 1 << iota
	// progressIsStarting means that the session is not known to have played.
	progressIsStarting
	// progressHasJoinedHere means that this edge has refused or admitted the starting session, so it measures the start-up time.
	progressHasJoinedHere
	// progressHasWaitedElsewhere means that the starting session has spent its startupGrace at another edge.
	progressHasWaitedElsewhere
	// progressHasNewStall means that the last report of a module was the first of a stall.
	progressHasNewStall
)

// recordProgress must precede the update of s by report.
func (e *Edge) recordProgress(now clock.Millis, s *session, report *player.Report) {
	p := &s.playback.progress
	if s.reportedAt == 0 && report.Flags&player.Starting != 0 {
		*p |= progressIsStarting
		if report.HeldIssuedAt == 0 || report.Path == topology.NoPop {
			*p |= progressHasJoinedHere
		}
		if report.HeldIssuedAt != 0 && report.Path == topology.NoPop {
			*p |= progressHasWaitedElsewhere
		}
	}
	hasState := report.Flags&(player.HasBuffer|player.Stalled) != 0
	// Playback may have started unseen: at another edge, or in a player that downloads without reporting its state.
	if report.Flags&player.Starting == 0 && (report.Issuer != 0 && report.Issuer != e.clocks.Own || !hasState && report.Flags&measurementFlags != 0) {
		*p &^= progressIsStarting
	}
	if !hasState {
		return
	}
	*p = *p&^progressHasNewStall | progressHasState
	if report.Flags&player.Stalled != 0 && !s.playback.isStalled && report.Kind == player.Module {
		*p |= progressHasNewStall
	}
	if *p&progressIsStarting == 0 || report.Flags&(player.Starting|player.Stalled) != 0 {
		return
	}
	*p &^= progressIsStarting
	if *p&progressHasJoinedHere != 0 {
		totals, _ := e.findCell(s, report.Path)
		totals[experience.StartCount]++
		// Playback started between the previous report and this one.
		totals[experience.StartupMs] += float64((max(s.reportedAt, s.createdAt)+now)/2 - s.createdAt)
	}
}

// isStarting reports whether the viewer is known not to have seen any video yet.
func (p *viewerState) isStarting() bool {
	return p.progress&progressIsStarting != 0 && (p.progress&progressHasState != 0 || p.path == topology.NoPop)
}

// isWaitingToStart reports whether the present second of s, which is starting, counts as stalled at this edge.
func (e *Edge) isWaitingToStart(now clock.Millis, s *session) bool {
	p, interval := &s.playback, e.getReportInterval()
	switch {
	// The retry of a refused joiner may reach any edge, so a refusal counts only until that is due. The session API cannot tell a
	// retry from a first request, so it has no startupGrace.
	case p.path == topology.NoPop && p.progress&progressHasState == 0:
		return now-s.reportedAt < player.JoinRetryDelay
	case p.path == topology.NoPop && now-s.reportedAt >= interval:
		return false
	default:
		// The start of playback is reported half a report interval late on average.
		return p.progress&progressHasWaitedElsewhere != 0 || s.reportedAt-s.createdAt >= startupGrace && now-s.createdAt >= startupGrace+interval/2
	}
}

// experienceCounter sums the sessions of each pass of the sweep.
type experienceCounter struct {
	// settings divide the sessions into arms for the whole pass.
	settings           *settings.Settings
	steered, unsteered experience.Arm
	// lastArms are those of the last complete pass, or nil in active mode.
	lastArms *message.ArmSamples
	// passSeconds is the viewer time for which a session counts in this pass, which began at passStartedAt. A small table is
	// swept several times a second, so it can be 0.
	passSeconds   float64
	passStartedAt clock.Millis
	// cells has the interval that contains cellsSince, which is when lastPart was finished.
	cells      experience.Table
	cellsSince clock.Millis
	lastPart   *message.ExperiencePart
}

func newExperienceCounter(env role.Environment) experienceCounter {
	return experienceCounter{settings: env.Settings, passStartedAt: env.StartedAt, cellsSince: env.StartedAt}
}

func (c *experienceCounter) hasArms() bool {
	return c.settings.Topology.Deployment.Steering.Mode != config.ModeActive
}

// findCell returns the totals of the group of s on path, which may be topology.NoPop, and the price of path.
func (e *Edge) findCell(s *session, path topology.PopID) (*experience.Totals, money.Price) {
	provider, price := experience.NoProvider, money.Price(0)
	if path != topology.NoPop {
		pop := &e.env.Settings.Topology.Pops[path]
		provider, price = pop.Provider, pop.Price
	}
	c := &e.experience
	return c.cells.FindOrCreate(experience.NewKey(s.cohort, s.channel, provider, c.settings.IsSteered(s.id))), price
}

func (e *Edge) countExperience(now clock.Millis, s *session) {
	c := &e.experience
	var viewer nodestatus.Session
	e.statistics.describe(s, &viewer)
	viewer.IsWaiting = s.playback.isStarting() && e.isWaitingToStart(now, s)
	if c.passSeconds == 0 || s.playback.isStarting() && !viewer.IsWaiting {
		return
	}
	// A module reports the start of a stall at once, but its end half a report interval late on average.
	if s.playback.progress&progressHasNewStall != 0 && now-s.reportedAt < e.getReportInterval()/2 {
		viewer.IsStalled = false
	}
	totals, price := e.findCell(s, viewer.Pop)
	totals.AddSession(&viewer, price, c.passSeconds)
	if viewer.BitrateKbps == 0 && !viewer.IsStalled && !viewer.IsWaiting {
		totals.AddAssumedUse(c.passSeconds*e.assumeKbps(s), price)
	}
	switch {
	case !c.hasArms():
	case c.settings.IsSteered(s.id):
		c.steered.AddSession(&viewer, price)
	default:
		c.unsteered.AddSession(&viewer, price)
	}
}

// assumeKbps returns the rate of a session that reports no bitrate. The spend limiter does not follow a passive player without a gate,
// which is taken to play what a manifest would now give its device class.
func (e *Edge) assumeKbps(s *session) float64 {
	if kbps := s.charge.GetUsedKbps(); kbps != 0 || !s.playback.isPassive || s.playback.path == topology.NoPop {
		return float64(kbps)
	}
	t := e.env.Settings.Topology
	channel := &t.Channels[s.channel]
	maxKbps := min(float64(t.Deployment.DeviceClasses[s.cohort.Device()].MaxKbps), e.limiter.ComputeViewerKbps(s.cohort.Region(), s.playback.path))
	return float64(channel.Renditions[channel.Ladder.FindRung(uint32(maxKbps))].BilledKbps)
}

func (e *Edge) finishExperiencePass(now clock.Millis) {
	c := &e.experience
	if !c.hasArms() {
		c.lastArms = nil
	} else if c.passSeconds > 0 {
		c.lastArms = &message.ArmSamples{
			CanaryShare: c.settings.Topology.Deployment.Steering.CanaryShare, Steered: c.steered.Encode(), Unsteered: c.unsteered.Encode(),
		}
		c.steered, c.unsteered = experience.Arm{}, experience.Arm{}
	}
	c.settings = e.env.Settings
	// After a longer pause of the edge, its viewers may have been at another.
	c.passSeconds = float64(min(now/clock.Second-c.passStartedAt/clock.Second, nodestatus.MaxAge/clock.Second))
	c.passStartedAt = now
}

// takePart finishes the interval if it has ended, and returns the part that a status at now has, or nil.
func (c *experienceCounter) takePart(now clock.Millis) *message.ExperiencePart {
	if start := c.cellsSince - c.cellsSince%experience.PartInterval; now >= start+experience.PartInterval {
		c.lastPart = &message.ExperiencePart{StartMs: int64(start), Cells: experience.EncodeCells(c.cells.Cells)}
		c.cells.Reset()
		c.cellsSince = now
	} else if now-c.cellsSince >= experience.PartRepetition {
		c.lastPart = nil
	}
	return c.lastPart
}
