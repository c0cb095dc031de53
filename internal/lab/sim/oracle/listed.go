package oracle

import (
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// Listing is the kind of a difference between what the ledger lists and what nodes or viewers get.
	Listing checker.Kind = "listing"
	// listingTimeout is the time from the last fault's end until every node obeys what the ledger lists.
	listingTimeout = 12 * clock.Second
)

// ExpectListedSettings checks, from listingTimeout after healedAt on, that the settings and the freeze that the ledger's
// leader shows to the operator are those of every node, and that every directive obeys them. They must not change after healedAt.
func (o *Oracle) ExpectListedSettings(healedAt clock.Millis) {
	o.simulation.Cluster.Schedule(healedAt+listingTimeout, o.checkListedSettings)
}

func (o *Oracle) checkListedSettings() {
	c := o.simulation.Cluster
	leader := c.FindLeader(config.RoleLedger, 0)
	if leader == nil {
		// A leadership transfer is in progress, or the check of liveness will fail.
		c.Schedule(c.Now()+clock.Second, o.checkListedSettings)
		return
	}
	listed := leader.GetNode().Core().(*ledger.Ledger).GetHistory().GetCurrent()
	isFrozen := new(status.Monitor).Observe(leader.GetNode().GetStatusSnapshot()).Freeze.IsFrozen
	for _, p := range c.ListProcesses() {
		n := p.GetNode()
		if n == nil {
			continue
		}
		if !proto.Equal(n.Settings().GetMessage(), listed.GetMessage()) {
			o.result.AddViolation(Listing, "at %d ms, version %d on %s is not the listed version %d", c.Now(), n.Settings().Version, p, listed.Version)
		}
		if p.Role == config.RoleEdge && n.GetFreeze().GetFrozen() != isFrozen {
			o.result.AddViolation(Listing, "at %d ms, %s differs from the listed freeze, which is %t", c.Now(), p, isFrozen)
		}
	}
	o.simulation.OnReply = append(o.simulation.OnReply, func(exchange *engine.Exchange) {
		for index, directive := range exchange.Directives {
			if broken := findBrokenOrder(listed, isFrozen, &exchange.Reports[index], directive); broken != "" {
				o.result.AddViolation(Listing, "at %d ms, %s broke the listed %s with %+v", exchange.HandledAt, exchange.Process, broken, directive)
			}
		}
	})
}

// findBrokenOrder returns the kind of the operator's order that directive breaks, or "".
func findBrokenOrder(listed *settings.Settings, isFrozen bool, report *player.Report, directive player.Directive) string {
	isNewPath := directive.MoveTo != topology.NoPop && directive.MoveTo != report.Path
	switch {
	case isNewPath && !isPopAllowed(listed, directive.IssuedAt, report.Cohort, directive.MoveTo):
		return "path override"
	case isNewPath && isFrozen && report.Path != topology.NoPop && report.Flags&player.Resuming == 0:
		return "freeze"
	case directive.Ceiling.Kbps > listed.GetCeilingLimit(directive.IssuedAt, report.Cohort):
		return "limit"
	}
	return ""
}
