package service

import (
	"fmt"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/runtime/node"
)

// reportCapacity tells the core and the operator whether the public address is at its limit of connections.
func (s *service) reportCapacity(n *node.Node, core *edge.Edge) {
	server := s.host.GetPublicServer()
	if server == nil {
		return
	}
	if t := core.GetTopology(); t != s.evictionTopology {
		s.evictionTopology = t
		// A player that plays has sent at least two messages in this time, even to an overloaded edge.
		server.SetEvictionTimeout(2 * t.Deployment.Player.GetMaxReportInterval())
	}
	isFull := server.IsFull()
	wasFull := s.isFull.Swap(isFull)
	core.SetCapacity(isFull, s.host.IsStopping() || n.GetStatus().GetUnreadyReason() != "")
	if !isFull && !wasFull {
		return
	}
	severity, text := status.Warning, ""
	// The core compares itself with its peers at its next tick.
	if isFull && wasFull {
		text = fmt.Sprintf("is at its limit of %d connections", server.GetLimit())
		if core.LacksPeerWithRoom() {
			severity, text = status.Critical, text+", and no peer has room for its new players"
		}
	}
	n.SetProblem(status.KindEdgeFull, severity, text)
}
