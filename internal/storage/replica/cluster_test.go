package replica

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc64"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/audit"
)

const (
	testDirectory              = "/data"
	testStartTime clock.Millis = 1_800_000_000_000
	stepDuration  clock.Millis = 10
)

type testNode struct {
	name topology.NodeID
	disk *disk.Disk
	// host is nil while the node is down.
	host                        *Host
	pausedUntil, nextProposalAt clock.Millis
	// failure is the error that last stopped the node.
	failure error
	// syncLatency delays each background job.
	syncLatency clock.Millis
	jobs        []delayedJob
}

type delayedJob struct {
	run   func()
	dueAt clock.Millis
}

type packet struct {
	from, to  topology.NodeID
	batch     *message.ReplicaBatch
	deliverAt clock.Millis
}

type groupNumber struct {
	group  GroupID
	number uint64
}

// cluster runs hosts in virtual time. It fails the test if two replicas ever apply different entries at one index, or
// lead in one term.
type cluster struct {
	t      testing.TB
	random *rand.Rand
	now    clock.Millis
	groups []Group
	nodes  []*testNode
	// roleNodes is given to each host that starts.
	roleNodes []topology.NodeID

	packets                   []packet
	delay, jitter             clock.Millis
	lossRatio, duplicateRatio float64
	// syncDuration blocks a node after each Flush that syncs.
	syncDuration clock.Millis
	// intercept may withhold a packet at the time of its delivery, by returning true.
	intercept func(packet) bool
	// proposalInterval is the period at which each leader proposes, or 0.
	proposalInterval clock.Millis
	proposalSize     int
	// allowsFailure accepts disk errors from Open and Flush.
	allowsFailure bool

	checksums   map[groupNumber]uint64
	leaders     map[groupNumber]topology.NodeID
	lastApplied map[GroupID]uint64
	eventCounts map[string]int
	// trace is a checksum of all sent messages, if it starts at a value other than 0.
	trace uint64
}

func parseNames(letters string) []topology.NodeID {
	var names []topology.NodeID
	for _, letter := range letters {
		names = append(names, topology.NodeID(letter))
	}
	return names
}

// buildGroups returns one group for each string of one-letter node names.
func buildGroups(memberLists ...string) []Group {
	var groups []Group
	for id, members := range memberLists {
		groups = append(groups, Group{ID: GroupID(id), Members: parseNames(members)})
	}
	return groups
}

// newCluster bootstraps and starts the members of memberLists.
func newCluster(t testing.TB, seed uint64, memberLists ...string) *cluster {
	c := &cluster{t: t, random: rand.New(rand.NewPCG(seed, 1)), now: testStartTime, groups: buildGroups(memberLists...),
		delay: stepDuration, proposalSize: 16, checksums: map[groupNumber]uint64{}, leaders: map[groupNumber]topology.NodeID{},
		lastApplied: map[GroupID]uint64{}, eventCounts: map[string]int{}}
	for _, group := range c.groups {
		for _, name := range group.Members {
			if n := c.getNode(name); n.host == nil {
				require.NoError(t, Bootstrap(n.disk, testDirectory, name, c.groups))
				c.start(string(name))
			}
		}
	}
	t.Cleanup(func() {
		for _, n := range c.nodes {
			c.kill(string(n.name))
		}
	})
	return c
}

// newRunningCluster returns a cluster in which every group has a leader, and every replica has its entries.
func newRunningCluster(t testing.TB, memberLists ...string) *cluster {
	c := newCluster(t, 1, memberLists...)
	c.waitForConvergence(2 * clock.Second)
	return c
}

func (c *cluster) getNode(name topology.NodeID) *testNode {
	for _, n := range c.nodes {
		if n.name == name {
			return n
		}
	}
	c.nodes = append(c.nodes, &testNode{name: name, disk: disk.New()})
	return c.getNode(name)
}

// getReplica returns a running node's replica of group 0.
func (c *cluster) getReplica(name topology.NodeID) *group { return c.getNode(name).host.findGroup(0) }

func (c *cluster) start(names string) {
	for _, name := range parseNames(names) {
		n := c.getNode(name)
		env := role.Environment{Self: name, Incarnation: c.random.Uint64(), StartedAt: c.now, FileSystem: n.disk,
			DataDirectory: testDirectory, Logger: slog.New(eventCounter(c.eventCounts)),
			Send: func(to topology.NodeID, payload proto.Message) { c.send(name, to, payload.(*message.ReplicaBatch)) }}
		env.RunInBackground = func(job func()) {
			if n.syncLatency == 0 {
				job()
			} else {
				n.jobs = append(n.jobs, delayedJob{job, c.now + n.syncLatency})
			}
		}
		host, err := Open(env, c.groups, func(id GroupID) StateMachine {
			return &checksumMachine{onApply: func(entry Entry, checksum uint64) { c.recordApply(name, id, entry, checksum) }}
		})
		if err == nil {
			host.SetRoleNodes(c.roleNodes)
		}
		n.host = host
		n.pausedUntil = 0
		c.checkFailure(n, err)
	}
}

func (c *cluster) kill(names string) {
	for _, name := range parseNames(names) {
		if n := c.getNode(name); n.host != nil {
			image := n.disk.Copy()
			if err := n.host.Close(); err != nil && !c.allowsFailure {
				c.t.Errorf("close %s: %v", name, err)
			}
			n.host = nil
			n.disk = image
		}
	}
}

func (c *cluster) restart(names string) {
	c.kill(names)
	c.start(names)
}

func (c *cluster) restartWithDisk(name topology.NodeID, image *disk.Disk) {
	c.kill(string(name))
	c.getNode(name).disk = image
	c.start(string(name))
}

func (c *cluster) checkFailure(n *testNode, err error) {
	if err == nil {
		return
	}
	if _, isInvariant := errors.AsType[invariantError](err); isInvariant || !c.allowsFailure {
		c.t.Fatalf("%s failed at %d ms: %v", n.name, c.now-testStartTime, err)
	}
	c.eventCounts["host failure"]++
	n.failure = err
	c.kill(string(n.name))
}

func (c *cluster) setGroups(memberLists ...string) {
	c.groups = buildGroups(memberLists...)
	for _, n := range c.nodes {
		if n.host != nil {
			n.host.SetGroups(c.now, c.groups)
		}
	}
}

func (c *cluster) recordApply(name topology.NodeID, id GroupID, entry Entry, checksum uint64) {
	key := groupNumber{id, entry.Index}
	if expected, ok := c.checksums[key]; ok && expected != checksum {
		c.t.Fatalf("at %d ms, %s applied a different history at index %d of group %d", c.now-testStartTime, name, entry.Index, id)
	}
	c.checksums[key] = checksum
	c.lastApplied[id] = max(c.lastApplied[id], entry.Index)
}

func (c *cluster) send(from, to topology.NodeID, batch *message.ReplicaBatch) {
	if c.trace != 0 {
		c.trace = crc64.Update(c.trace, checksumTable, append(message.Encode(batch), to...))
	}
	for remaining := c.random.Float64() >= c.lossRatio; remaining; remaining = c.random.Float64() < c.duplicateRatio {
		delay := c.delay + clock.Millis(c.random.Int64N(int64(c.jitter)+1))
		c.packets = append(c.packets, packet{from, to, batch, c.now + delay})
	}
}

func (c *cluster) deliver(p packet) {
	if n := c.getNode(p.to); n.host != nil {
		n.host.Receive(c.now, p.from, p.batch)
	}
}

func (c *cluster) step() {
	c.now += stepDuration
	packets := c.packets
	c.packets = nil
	for _, p := range packets {
		if max(p.deliverAt, c.getNode(p.to).pausedUntil) > c.now {
			c.packets = append(c.packets, p)
		} else if c.intercept == nil || !c.intercept(p) {
			c.deliver(p)
		}
	}
	for index, n := range c.nodes {
		if n.host == nil || n.pausedUntil > c.now {
			continue
		}
		if (c.now+clock.Millis(index)*stepDuration)%role.TickInterval == 0 || c.now-n.host.lastTickAt > role.TickInterval {
			n.host.Tick(c.now)
		}
		c.runDueJobs(n)
		c.driveLeaders(n)
		syncCount := n.disk.GetSyncCount()
		firstPacket := len(c.packets)
		c.checkFailure(n, n.host.Flush(c.now))
		if c.syncDuration > 0 && n.disk.GetSyncCount() > syncCount {
			n.pausedUntil = c.now + c.syncDuration
			for index := range c.packets[firstPacket:] {
				c.packets[firstPacket+index].deliverAt += c.syncDuration
			}
		}
	}
}

func (c *cluster) runDueJobs(n *testNode) {
	jobs := n.jobs
	n.jobs = nil
	for _, job := range jobs {
		if job.dueAt <= c.now {
			job.run()
		} else {
			n.jobs = append(n.jobs, job)
		}
	}
}

func (c *cluster) driveLeaders(n *testNode) {
	isProposalDue := c.proposalInterval > 0 && c.now >= n.nextProposalAt
	if isProposalDue {
		n.nextProposalAt = c.now + c.proposalInterval
	}
	for _, g := range n.host.groups {
		if !g.isLeader() {
			continue
		}
		key := groupNumber{g.id, g.log.term}
		if other, ok := c.leaders[key]; ok && other != n.name {
			c.t.Fatalf("%s and %s both led term %d of group %d", other, n.name, g.log.term, g.id)
		}
		c.leaders[key] = n.name
		if isProposalDue {
			_ = n.host.Propose(c.now, g.id, c.drawProposal()) // A refused proposal is not repeated.
		}
	}
}

func (c *cluster) drawProposal() []byte {
	var data []byte
	for len(data) < c.proposalSize {
		data = binary.LittleEndian.AppendUint64(data, c.random.Uint64())
	}
	return data
}

func (c *cluster) run(duration clock.Millis) {
	for end := c.now + duration; c.now < end; {
		c.step()
	}
}

// waitUntil returns the time that it took for condition to hold.
func (c *cluster) waitUntil(description string, timeout clock.Millis, condition func() bool) clock.Millis {
	c.t.Helper()
	start := c.now
	for !condition() {
		if c.now-start >= timeout {
			c.t.Fatalf("timeout after %d ms: %s\n%s", timeout, description, c.describe())
		}
		c.step()
	}
	return c.now - start
}

func (c *cluster) describe() string {
	description := ""
	for _, n := range c.nodes {
		if n.host == nil {
			description += fmt.Sprintf("%s: down (%v)\n", n.name, n.failure)
			continue
		}
		for _, status := range n.host.ListStatus() {
			description += fmt.Sprintf("%s: %+v\n", n.name, status)
		}
	}
	return description
}

// findLeader returns the leading node with the highest term, or "".
func (c *cluster) findLeader(id GroupID) (leader topology.NodeID) {
	highestTerm := uint64(0)
	for _, n := range c.nodes {
		if n.host != nil {
			if term, leading := n.host.GetLeadership(id); leading && term > highestTerm {
				leader = n.name
				highestTerm = term
			}
		}
	}
	return leader
}

// hasConverged reports whether each group has a leader and its desired members, and the running ones have applied
// every entry that any replica ever applied.
func (c *cluster) hasConverged() bool {
	for _, placed := range c.groups {
		if c.findLeader(placed.ID) == "" {
			return false
		}
		for _, name := range placed.Members {
			if host := c.getNode(name).host; host != nil {
				status := host.findGroup(placed.ID).buildStatus()
				if status.Recovering || status.Reconfiguring || status.Leader == "" || status.AppliedIndex < c.lastApplied[placed.ID] {
					return false
				}
			}
		}
	}
	return true
}

func (c *cluster) waitForConvergence(timeout clock.Millis) {
	c.t.Helper()
	c.waitUntil("the replicas converge", timeout, c.hasConverged)
}

// propose returns the index of a new entry of group 0 on leader.
func (c *cluster) propose(leader topology.NodeID) uint64 {
	c.t.Helper()
	require.NoError(c.t, c.getNode(leader).host.Propose(c.now, 0, c.drawProposal()))
	return c.getReplica(leader).log.getLastIndex()
}

// commitEntries commits count entries in group 0, and returns the index of the last.
func (c *cluster) commitEntries(count int) (index uint64) {
	c.t.Helper()
	for range count {
		index = c.propose(c.findLeader(0))
		c.step()
	}
	c.waitUntil("the entries commit", clock.Second, func() bool { return c.lastApplied[0] >= index })
	return index
}

// isolate drops every packet from or to one of names.
func (c *cluster) isolate(names string) {
	isolated := parseNames(names)
	c.intercept = func(p packet) bool { return slices.Contains(isolated, p.from) != slices.Contains(isolated, p.to) }
}

func hasRaftMessage(p packet, messageType raftpb.MessageType) bool {
	return slices.ContainsFunc(p.batch.Messages, func(m *message.GroupMessage) bool {
		return m.GetRaft() != nil && decode(m.GetRaft(), &raftpb.Message{}).GetType() == messageType
	})
}

func (c *cluster) getAuditLog(name topology.NodeID, id GroupID) audit.Log {
	return audit.NewLog(c.getNode(name).disk, testDirectory, uint32(id))
}

// verifyAuditLog checks that a replica's audit log is valid, and holds the whole applied history of its group.
func (c *cluster) verifyAuditLog(name topology.NodeID, id GroupID) error {
	summary, err := c.getAuditLog(name, id).Verify(func() audit.StateMachine { return &checksumMachine{} })
	if err == nil && (summary.FirstIndex != 1 || summary.Last.Index < c.lastApplied[id]) {
		err = fmt.Errorf("it has records %d to %d, expected 1 to %d", summary.FirstIndex, summary.Last.Index, c.lastApplied[id])
	}
	if err == nil {
		err = c.getAuditLog(name, id).Replay(audit.Beginning, audit.End,
			&checksumMachine{onApply: func(entry Entry, checksum uint64) { c.recordApply(name, id, entry, checksum) }})
	}
	if err != nil {
		return fmt.Errorf("audit log of group %d on %s: %w", id, name, err)
	}
	return nil
}

func (c *cluster) verifyAuditLogs() (err error) {
	for _, placed := range c.groups {
		for _, name := range placed.Members {
			if c.getNode(name).host != nil {
				err = errors.Join(err, c.verifyAuditLog(name, placed.ID))
			}
		}
	}
	return err
}
