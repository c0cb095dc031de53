package replica

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/durable"
)

const (
	// maxTickStep is the most that one Tick adds to a host's uptime. Timeouts run on uptime, so a host that was paused
	// does not count its peers as unreachable.
	maxTickStep = 2 * role.TickInterval
	// hostCompactionInterval limits the audit syncs of a host. groupCompactionInterval leaves a follower time to use
	// a snapshot before the next one replaces it.
	hostCompactionInterval  clock.Millis = 500
	groupCompactionInterval              = 5 * clock.Second
	// scrubInterval is the time between two checks of an audit segment on one host.
	scrubInterval = clock.Second
)

// Host runs the replicas of one node. The caller serializes all calls, and calls Flush after each run of the others.
type Host struct {
	env             role.Environment
	random          *rand.Rand
	newStateMachine func(GroupID) StateMachine
	store           *store
	outbox          outbox

	// placement has the desired members of every group of the role.
	placement            map[GroupID][]topology.NodeID
	roleNodes            []topology.NodeID
	listAwaitedWitnesses func(hasEntries bool) []topology.NodeID
	// possibleVoters is indexed by group. A group without an entry may have any of roleNodes as a voter.
	possibleVoters [][]topology.NodeID
	stableGroups   []uint32
	// groups is sorted by ID.
	groups []*group
	peers  map[topology.NodeID]hostPeer

	now, lastTickAt, uptime clock.Millis
	// The times of the next periodic tasks. nextBeatAt is a clock time, and the others are uptimes.
	nextBeatAt, nextCompactionAt, nextScrubAt, nextBalanceAt clock.Millis
	scrubCount, balanceCount                                 int
	resigning                                                bool
	failure                                                  error

	// syncDurations is a ring of the store's recent syncs.
	syncDurations [syncSampleCount]clock.Millis
	nextPruneAt   clock.Millis
	pruneCount    int
	pruneTask     *durable.Task
	storeCheck    storeCheck
}

// hostPeer is what another host last said about itself.
type hostPeer struct {
	leaderLoad int64
	resigning  bool
	// sentAt is the peer's time of that batch, or the receiver's if that is earlier.
	sentAt clock.Millis
}

// Open starts the recovery of each of groups that has env.Self as a member, or state on this node. groups lists all
// groups of the role. An empty directory is a lost disk, never a new deployment; see Bootstrap.
func Open(env role.Environment, groups []Group, newStateMachine func(GroupID) StateMachine) (*Host, error) {
	s, err := openStore(env.FileSystem, env.DataDirectory, env.Logger)
	if err != nil {
		return nil, err
	}
	h := &Host{env: env, random: rand.New(rand.NewPCG(env.Incarnation, 0x7265706c696361)), newStateMachine: newStateMachine,
		store: s, placement: map[GroupID][]topology.NodeID{}, peers: map[topology.NodeID]hostPeer{},
		outbox: outbox{openIndex: map[topology.NodeID]int{}}, lastTickAt: env.StartedAt,
		listAwaitedWitnesses: func(bool) []topology.NodeID { return nil }}
	for _, placed := range groups {
		h.placement[placed.ID] = placed.Members
	}
	h.SetGroups(env.StartedAt, groups)
	if h.failure != nil {
		return nil, errors.Join(h.failure, h.Close())
	}
	return h, nil
}

// SetGroups installs the desired placement of all groups of the role. Leaders then add and remove members one at a
// time. A group that no earlier call listed is created, once every host confirms that it has no state for it.
func (h *Host) SetGroups(now clock.Millis, groups []Group) {
	h.run(now, func() {
		for _, placed := range groups {
			_, isKnown := h.placement[placed.ID]
			h.placement[placed.ID] = placed.Members
			if !isKnown && h.store.logs[placed.ID] == nil {
				h.store.ensureLog(placed.ID).proposeBootstrap(placed.Members)
			}
			if slices.Contains(placed.Members, h.env.Self) || h.store.logs[placed.ID] != nil {
				h.ensureGroup(placed.ID)
			}
		}
	})
}

func (h *Host) searchGroup(id GroupID) (index int, found bool) {
	return slices.BinarySearchFunc(h.groups, id, func(g *group, id GroupID) int { return cmp.Compare(g.id, id) })
}

func (h *Host) findGroup(id GroupID) *group {
	if index, found := h.searchGroup(id); found {
		return h.groups[index]
	}
	return nil
}

func (h *Host) ensureGroup(id GroupID) *group {
	index, found := h.searchGroup(id)
	if !found {
		h.groups = slices.Insert(h.groups, index, newGroup(h, id))
	}
	return h.groups[index]
}

// listHosts returns the desired members of all groups, with repetitions.
func (h *Host) listHosts() []topology.NodeID {
	var hosts []topology.NodeID
	for _, id := range listSortedKeys(h.placement) {
		hosts = append(hosts, h.placement[id]...)
	}
	return hosts
}

func listSortedKeys[K cmp.Ordered, V any](values map[K]V) []K {
	return slices.Sorted(maps.Keys(values))
}

// invariantError is the panic value with which the Raft library and this package reject an inconsistent state.
type invariantError struct{ error }

// run calls action unless the host has failed. An invariantError fails the host, which then recovers at its next start.
func (h *Host) run(now clock.Millis, action func()) {
	if h.failure != nil {
		return
	}
	defer func() {
		if value := recover(); value != nil {
			violation, ok := value.(invariantError)
			if !ok {
				panic(value)
			}
			h.failure = fmt.Errorf("inconsistent replica state: %w", violation)
		}
	}()
	h.now = now
	action()
}

// checkError records err, which the next Flush returns, and reports whether the host is healthy.
func (h *Host) checkError(err error) bool {
	h.failure = cmp.Or(h.failure, err)
	return h.failure == nil
}

// Receive handles a *message.ReplicaBatch, and ignores any other payload.
func (h *Host) Receive(now clock.Millis, from topology.NodeID, payload proto.Message) {
	batch, ok := payload.(*message.ReplicaBatch)
	if !ok || from == h.env.Self {
		return
	}
	h.run(now, func() {
		isOvertaken := clock.Millis(batch.SentAtMs) < h.peers[from].sentAt
		if !isOvertaken {
			h.peers[from] = hostPeer{int64(batch.LeaderLoad), batch.Resigning, min(clock.Millis(batch.SentAtMs), now)}
		}
		for _, received := range batch.Messages {
			// A node outside the placement may still be a member, whose answer a recovering replica needs.
			if _, ok := h.placement[GroupID(received.Group)]; !ok {
				continue
			}
			// Each change of generation discards all acknowledgements, so a stream of old ones would stop all commits.
			if g := h.ensureGroup(GroupID(received.Group)); !isOvertaken || received.Generation == g.getPeer(from).generation {
				g.receive(from, received)
			}
		}
	})
}

// Tick runs the timers.
func (h *Host) Tick(now clock.Millis) {
	h.run(now, func() {
		h.uptime += min(now-h.lastTickAt, maxTickStep)
		h.lastTickAt = now
		// All groups beat together, so that one message per peer carries all heartbeats.
		isBeat := now >= h.nextBeatAt
		if isBeat {
			h.nextBeatAt = now + heartbeatInterval - role.TickInterval/2
		}
		for _, g := range h.groups {
			g.tick(isBeat)
			g.checkIsolation()
		}
		h.activateDownloads()
		h.checkStore()
		if h.uptime >= h.nextBalanceAt {
			h.nextBalanceAt = h.uptime + balanceInterval
			h.balanceLeaderships()
		}
		if h.uptime >= h.nextScrubAt && len(h.groups) > 0 {
			h.nextScrubAt = h.uptime + scrubInterval
			h.scrubCount++
			h.groups[h.scrubCount%len(h.groups)].scrubSegment()
		}
		if h.uptime >= h.nextCompactionAt {
			h.nextCompactionAt = h.uptime + hostCompactionInterval
			h.compactLongestLog()
		}
	})
}

func (h *Host) compactLongestLog() {
	var longest *group
	for _, g := range h.groups {
		if g.canCompact() && (longest == nil || len(g.log.entries) > len(longest.log.entries)) {
			longest = g
		}
	}
	if longest != nil {
		longest.compact()
	}
}

// Flush starts one sync for the writes of all groups, releases the responses whose sync has finished, applies the
// committed entries and sends the queued messages. After an error the host does nothing more, and must be closed.
func (h *Host) Flush(now clock.Millis) error {
	h.run(now, func() {
		// A released vote may start a term, and a state machine may propose from Apply.
		for hasChanged := true; hasChanged && h.checkError(h.saveLogs()); {
			hasChanged = false
			for _, g := range h.groups {
				hasChanged = g.collectAuditTasks() || hasChanged
				hasChanged = g.releaseResponses() || hasChanged
			}
			h.sendBatches()
			for _, g := range h.groups {
				hasChanged = g.applyCommitted() || hasChanged
			}
		}
	})
	return h.failure
}

// Propose appends data, which must not be empty, to the log of group. The entry may still be lost with the leadership.
func (h *Host) Propose(now clock.Millis, group GroupID, data []byte) error {
	if len(data) == 0 || len(data) > MaxProposalSize {
		return fmt.Errorf("a proposal has %d bytes, expected 1 to %d", len(data), MaxProposalSize)
	}
	err := ErrNotLeader
	h.run(now, func() {
		if g := h.findGroup(group); g != nil && g.isLeader() && g.raft.Propose(encodeProposal(now, data)) == nil {
			g.processReady("", 0)
			err = nil
		}
	})
	return cmp.Or(h.failure, err)
}

// GetLeadership returns the replica's term. It is leading once it has applied an entry of that term as the leader.
func (h *Host) GetLeadership(group GroupID) (term uint64, leading bool) {
	g := h.findGroup(group)
	if g == nil {
		return 0, false
	}
	return g.log.term, h.failure == nil && g.isLeader() && g.appliedTerm == g.log.term
}

// Resign transfers each leadership to another member, and accepts no new one. Before a planned stop, keep driving
// the host until CountLedGroups returns 0, or a timeout passes.
func (h *Host) Resign(now clock.Millis) {
	h.resigning = true
	h.nextBeatAt = now
}

// CountLedGroups returns the number of groups that this host leads.
func (h *Host) CountLedGroups() int { return sliceutil.CountMatches(h.groups, (*group).isLeader) }

// IsRecovering reports whether any replica has yet to have its log confirmed by its peers.
func (h *Host) IsRecovering() bool {
	return slices.ContainsFunc(h.groups, func(g *group) bool { return g.recovery != nil && !g.isRetired() })
}

// ListStatus describes each replica on this host, by group ID.
func (h *Host) ListStatus() []Status {
	var statuses []Status
	for _, g := range h.groups {
		if !g.isRetired() {
			statuses = append(statuses, g.buildStatus())
		}
	}
	return statuses
}

// Close waits for the background tasks, and releases the files.
func (h *Host) Close() error {
	isHealthy := h.failure == nil
	h.checkError(errors.New("the replica host is closed"))
	_ = h.storeCheck.task.Wait() // The check below supersedes it.
	err := errors.Join(h.pruneTask.Wait(), h.store.finishSyncs())
	if isHealthy && err == nil && durable.CheckFrames(h.store.fileSystem, h.store.path, h.store.size) != nil {
		err = h.store.rewrite()
	}
	for _, g := range h.groups {
		err = errors.Join(err, g.auditTask.Wait(), g.audit.Close())
	}
	return errors.Join(err, h.store.close())
}
