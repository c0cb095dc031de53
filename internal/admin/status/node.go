package status

import (
	"maps"
	"slices"
	"time"

	"kiwara.example/steer/internal/config/topology"
)

const (
	// A node that has started maxStartCount times within restartWindow is restarting repeatedly.
	maxStartCount = 4
	restartWindow = 5 * time.Minute
	// restartNoticeDuration is how long a restart is an open finding. It covers an election, and the return of an edge's sessions.
	restartNoticeDuration = 8 * time.Second
)

const (
	kindNodeRestarting FindingKind = "node_restarting"
	kindNodeRestarted  FindingKind = "node_restarted"
	// KindJoinsRejected means that an edge answers most requests to its session API with an error.
	KindJoinsRejected FindingKind = "joins_rejected"
	// KindPlaylistsUnshared means that an edge cannot read or rewrite a packager's playlist.
	KindPlaylistsUnshared FindingKind = "playlists_unshared"
	// KindEdgeFull means that an edge is at its limit of connections.
	KindEdgeFull FindingKind = "edge_full"
	// KindCertificateExpiring means that a certificate that a node presents expires soon.
	KindCertificateExpiring FindingKind = "certificate_expiring"
)

// nodeStarts is what a monitor has seen of one node's processes.
type nodeStarts struct {
	// times are the starts within restartWindow, oldest first.
	times []time.Time
	// previous is the node in the last view that had it, which was at listedAt.
	previous Node
	listedAt time.Time
	// interruptedAt is the last status before the last restart, or zero if the node was silent in between.
	interruptedAt time.Time
}

// startHistory is keyed by the node's name.
type startHistory map[string]nodeStarts

// checkRestarts adds the nodes' starts to history. It reports the nodes that have many, and those that were back before they
// counted as silent.
func (d *diagnosis) checkRestarts(history startHistory) {
	var restarting []string
	var restarted []Member
	for _, node := range d.cluster.Nodes {
		starts := history[node.Name]
		if !node.StartedAt.Equal(starts.previous.StartedAt) {
			starts.interruptedAt = starts.previous.HeardAt
			if starts.previous.IsSilent {
				starts.interruptedAt = time.Time{}
			}
		}
		starts.previous, starts.listedAt = node, d.cluster.Time
		starts.times = slices.DeleteFunc(slices.CompactFunc(append(starts.times, node.StartedAt), time.Time.Equal),
			func(start time.Time) bool { return d.cluster.Time.Sub(start) > restartWindow })
		history[node.Name] = starts
		if len(starts.times) >= maxStartCount {
			restarting = append(restarting, node.Name)
		}
		if !starts.interruptedAt.IsZero() && d.cluster.Time.Sub(node.StartedAt) < restartNoticeDuration {
			restarted = append(restarted, Member{Name: node.Name, Since: starts.interruptedAt})
		}
	}
	// The members of a pool come and go under new names.
	maps.DeleteFunc(history, func(_ string, starts nodeStarts) bool {
		return d.cluster.Time.Sub(starts.listedAt) > restartWindow
	})
	d.addForAll(Warning, kindNodeRestarting, "", "Nodes restart repeatedly", restarting)
	d.addForMembers(Notice, kindNodeRestarted, "", "Nodes have restarted", restarted)
}

// checkLocalProblems reports what the nodes have found by themselves.
func (d *diagnosis) checkLocalProblems() {
	for _, node := range d.cluster.Nodes {
		for _, problem := range d.getLiveStatus(topology.NodeID(node.Name)).GetProblems() {
			severity := Warning
			if problem.IsCritical {
				severity = Critical
			}
			d.add(severity, FindingKind(problem.Kind), node.Name, "%s %s", node.Name, problem.Text)
		}
	}
}
