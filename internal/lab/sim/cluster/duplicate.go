package cluster

import (
	"math/rand/v2"
	"slices"

	"kiwara.example/steer/internal/config/topology"
)

// duplicate is a second process under a node's name, with the connections that lead to it.
type duplicate struct {
	process    *Process
	senders    []*Process
	takesCalls bool
}

// StartDuplicate starts a second process with the name of p and an empty disk, as a replacement of a machine that is not
// really dead. The messages of senders go to it, and so do clients' calls if takesCalls is set. Its undo function kills it.
func (p *Process) StartDuplicate(senders []*Process, takesCalls bool) (undo func()) {
	c := p.cluster
	original := c.processByID[p.ID]
	added := &duplicate{c.AddProcess(c.topology.FindNode(p.ID).Node, p.deployment), senders, takesCalls}
	// A process with the same position in the list may have run before, and must not have had the same incarnation.
	added.process.random = rand.New(rand.NewPCG(original.random.Uint64(), 0))
	c.processByID[p.ID] = original
	original.duplicates = append(original.duplicates, added)
	return func() {
		added.process.Kill()
		original.duplicates = slices.DeleteFunc(original.duplicates, func(other *duplicate) bool { return other == added })
		c.processes = slices.DeleteFunc(c.processes, func(other *Process) bool { return other == added.process })
	}
}

// GetCallReceiver returns the process that now gets the calls which clients make to the name of p.
func (p *Process) GetCallReceiver() *Process { return p.selectReceiver(nil) }

// selectReceiver returns the process that gets what sender sends to the name of p. sender is nil for a client.
func (p *Process) selectReceiver(sender *Process) *Process {
	for _, other := range p.duplicates {
		if sender == nil && other.takesCalls || slices.Contains(other.senders, sender) {
			return other.process
		}
	}
	return p
}

// findReceiver returns the process that gets what sender sends to the name to, or nil. The duplicates of a pool are further members.
func (c *Cluster) findReceiver(sender *Process, to topology.NodeID) *Process {
	p := c.processByID[to.GetEntry()]
	switch {
	case p == nil:
		return nil
	case !p.isPool:
		return p.selectReceiver(sender)
	case p.name == to:
		return p
	}
	for _, other := range p.duplicates {
		if other.process.name == to {
			return other.process
		}
	}
	return nil
}
