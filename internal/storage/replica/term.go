package replica

import (
	"go.etcd.io/raft/v3/raftpb"

	"kiwara.example/steer/internal/runtime/clock"
)

// RaiseTerm makes the leader of group a follower in term, if that is later than its own. The group's next leader has a
// still later term.
func (h *Host) RaiseTerm(now clock.Millis, group GroupID, term uint64) {
	h.run(now, func() {
		if g := h.findGroup(group); g != nil && g.isLeader() && term > g.log.term {
			// Raft takes the term of any response of a member, and a follower ignores the rest of this one.
			self := computeRaftID(h.env.Self)
			_ = g.raft.Step(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &self, To: &self, Term: &term})
			g.processReady("", 0)
		}
	})
}
