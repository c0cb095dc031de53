package replica

import (
	"errors"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/storage/audit"
)

// GroupID is a shard's ID. The ledger uses group 0 in its own store.
type GroupID uint32

// Entry is a committed proposal.
type Entry = audit.Entry

// StateMachine is a group's deterministic state. Its methods run only inside Open, SetGroups, Receive and Flush, and
// Apply runs only inside Flush. Restore may be called at any time, also with the machine's own initial snapshot.
type StateMachine = audit.StateMachine

// Group is the desired placement of a Raft group.
type Group struct {
	ID GroupID
	// Members has the preferred leader first.
	Members []topology.NodeID
}

// MaxProposalSize is the largest entry, in bytes.
const MaxProposalSize = 4 << 20

// ErrNotLeader is the result of a proposal on a replica that does not lead, is transferring its leadership, or has
// too many uncommitted bytes.
var ErrNotLeader = errors.New("this replica does not accept proposals for the group")

// Status describes one replica for the operator.
type Status struct {
	Group GroupID `json:"group"`
	// Leader is empty if this replica knows of none.
	Leader topology.NodeID `json:"leader"`
	Term   uint64          `json:"term"`
	// Recovering replicas neither vote nor acknowledge.
	Recovering bool `json:"recovering"`
	// AwaitedPeers have not answered a recovering replica.
	AwaitedPeers []topology.NodeID `json:"awaited_peers,omitempty"`
	// CopyingAuditIndex is the last record of the audit segment that is being fetched, or 0. It counts down.
	CopyingAuditIndex uint64   `json:"copying_audit_index,omitempty"`
	BaseIndex         uint64   `json:"base_index"`
	AppliedIndex      uint64   `json:"applied_index"`
	CommitIndex       uint64   `json:"commit_index"`
	LastIndex         uint64   `json:"last_index"`
	Voters            []string `json:"voters"`
	Learners          []string `json:"learners,omitempty"`
	// Reconfiguring is set while the membership differs from the desired one.
	Reconfiguring bool `json:"reconfiguring"`
}
