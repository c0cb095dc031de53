package oracle

import (
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// Override is the kind of a join or move against an operator's override.
	Override checker.Kind = "override"
	// grantLifetime bounds the time for which an edge uses the tokens of a grant.
	grantLifetime = 2 * clock.Second
)

type edgePop struct {
	edge *cluster.Process
	pop  topology.PopID
}

// grantorSettings is what every pop-agent that has granted a PoP's tokens to an edge since some time has had installed.
type grantorSettings struct {
	*settings.Settings
	since clock.Millis
}

func (o *Oracle) recordGrants(m *cluster.Message, grants *message.TokenGrants) {
	for _, grant := range grants.Grants {
		key := edgePop{m.To, topology.PopID(grant.Pop)}
		current := grantorSettings{since: m.SentAt}
		// An agent that has exited since it sent m has no settings to show.
		if agent := m.From.GetNode(); agent != nil {
			current.Settings = agent.Settings()
		}
		if previous := o.grantors[key]; previous.Settings == current.Settings {
			current.since = previous.since
		}
		o.grantors[key] = current
	}
}

// checkOverrides checks that no edge spends a token against an override that the token's pop-agent knew of.
func (o *Oracle) checkOverrides(m move) {
	edge := m.edge.GetCallReceiver()
	grantor := o.grantors[edgePop{edge, m.to}]
	if grantor.Settings == nil || m.handledAt-grantor.since < grantLifetime {
		return
	}
	// A later version, such as a restored one, may have removed the override before the agent's next grant.
	if n := edge.GetNode(); n != nil && n.Settings().GetMessage().GetChangedAtMs() > grantor.GetMessage().GetChangedAtMs() &&
		isPopAllowed(n.Settings(), m.issuedAt, m.cohort, m.to) {
		return
	}
	// An override ends on the edge's clock.
	if !isPopAllowed(grantor.Settings, m.issuedAt, m.cohort, m.to) {
		o.result.AddViolation(Override, "at %d ms, %s sent a session of %s to PoP %d against settings version %d, which its pop-agent had at %d ms",
			m.handledAt, m.edge, o.cohorts[m.cohort].name, m.to, grantor.Version, grantor.since)
	}
}

// isPopAllowed is false for a simulated PoP that current does not list.
func isPopAllowed(current *settings.Settings, at clock.Millis, cohort topology.CohortID, pop topology.PopID) bool {
	return int(pop) < len(current.Topology.Pops) && current.IsPopAllowed(at, cohort, pop)
}
