package ledger

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/clock"
)

// A restored or rolled-back log may lack settings that the nodes have installed. The leader compares the nodes' statuses
// with its log. It takes back a later revision of its own history, and supersedes any other version.

// statusWait is how long a new leader waits for a node's status before it lets an operator change the settings.
const statusWait = 3 * clock.Second

// ReconcileSettings makes the leader act on statuses, the newest status of each node. The caller repeats it, since a
// message or a proposal may be lost.
func (l *Ledger) ReconcileSettings(now clock.Millis, statuses map[topology.NodeID]*message.NodeStatus) {
	l.statuses = statuses
	if l.leadership == nil {
		return
	}
	current := l.state.GetSettings()
	if holder, request := l.findRevisionHolder(now); holder != "" {
		// Until then the holder has the nodes of the lost version.
		if statuses[holder].SettingsVersion < current.Version {
			return
		}
		if holder == l.env.Self {
			l.RecoverSettings(now, l.env.Settings.GetMessage())
		} else {
			l.env.Send(holder, request)
		}
		return
	}
	for _, node := range l.expandPools(current).Processes {
		reported := l.findRecentStatus(now, topology.NodeID(node.Name))
		if reported.GetSettingsDigest() != 0 && reported.SettingsVersion >= current.Version && reported.SettingsDigest != current.GetDigest() {
			l.proposeReplacement(now, "superseding settings that the log lacks", reported.SettingsVersion, func() (*message.Settings, error) {
				return current.BuildReissued(reported.SettingsVersion, now)
			})
		}
	}
}

func (l *Ledger) expandPools(version *settings.Settings) *topology.Topology {
	return nodestatus.ExpandPools(version.Topology, l.statuses)
}

func (l *Ledger) findRecentStatus(now clock.Millis, node topology.NodeID) *message.NodeStatus {
	if reported := l.statuses[node]; now-clock.Millis(reported.GetCreatedAtMs()) <= nodestatus.MaxAge {
		return reported
	}
	return nil
}

// findRevisionHolder returns the node with the latest revision that the log lacks, or "", and the request that fetches it.
// Settings from a directory that named no deployment may be a trial's. They count if most of the named nodes that no restore
// replaces have the same.
func (l *Ledger) findRevisionHolder(now clock.Millis) (holder topology.NodeID, request *message.SettingsRequest) {
	current := l.state.GetSettings()
	var latestRank int64
	consider := func(name string, revision *message.Revision, unconfirmedDigest uint64) {
		if current.LacksRevision(revision) && revision.Rank > latestRank {
			holder, latestRank = topology.NodeID(name), revision.Rank
			request = &message.SettingsRequest{IsRecovery: true, UnconfirmedDigest: unconfirmedDigest}
		}
	}
	for _, node := range l.expandPools(current).Processes {
		consider(node.Name, l.findRecentStatus(now, topology.NodeID(node.Name)).GetSettingsRevision(), 0)
	}
	voters := slices.DeleteFunc(slices.Clone(current.Topology.Deployment.Nodes), func(node config.Node) bool { return isRestorable(node) || node.IsPool })
	countsByDigest := map[uint64]int{}
	for _, node := range voters {
		reported := l.findRecentStatus(now, topology.NodeID(node.Name))
		if countsByDigest[reported.GetUnconfirmedDigest()]++; 2*countsByDigest[reported.GetUnconfirmedDigest()] > len(voters) {
			consider(node.Name, reported.GetUnconfirmedRevision(), reported.GetUnconfirmedDigest())
		}
	}
	return holder, request
}

func isRestorable(node config.Node) bool {
	return node.Role == config.RoleLedger || node.Role == config.RoleController
}

// RecoverSettings makes the leader propose the content of encoded, which a node has installed, if the log lacks it.
func (l *Ledger) RecoverSettings(now clock.Millis, encoded *message.Settings) {
	if l.leadership == nil {
		return
	}
	if holder, _ := l.findRevisionHolder(now); holder == "" {
		return
	}
	current := l.state.GetSettings()
	held, err := settings.Decode(encoded)
	if err != nil || !current.LacksRevision(held.GetRevision()) {
		return
	}
	l.proposeReplacement(now, "recovering settings that the log lacks", held.Version, func() (*message.Settings, error) {
		backup, err := l.decodeBackupSettings()
		if err != nil {
			return nil, err
		}
		return current.BuildRecovered(held, backup, now)
	})
}

// decodeBackupSettings returns the last version in the backup, or nil unless the ledger has been halted since its restore.
func (l *Ledger) decodeBackupSettings() (*settings.Settings, error) {
	restored := l.state.halt.GetSettings()
	if restored == nil {
		return nil, nil
	}
	return settings.Decode(cmp.Or(settings.FindVersion(l.state.history.Snapshot().Versions, restored.PreviousVersion), restored))
}

func (l *Ledger) proposeReplacement(now clock.Millis, logMessage string, lostVersion uint64, build func() (*message.Settings, error)) {
	if now-l.settingsProposedAt < proposalTimeout {
		return
	}
	l.settingsProposedAt = now
	l.env.Logger.Warn(logMessage, "version", lostVersion)
	replacement, err := build()
	if err == nil {
		err = l.ProposeSettings(now, replacement)
	}
	if err != nil {
		l.env.Logger.Warn("settings not proposed", "error", err)
	}
}

// RequireCurrentSettings returns an error while a node may have settings that the leader's log lacks. A change that is
// based on the log would replace them.
func (l *Ledger) RequireCurrentSettings(now clock.Millis) error {
	if l.leadership == nil {
		return errors.New("this ledger does not lead, or has not committed its first settings yet")
	}
	if holder, _ := l.findRevisionHolder(now); holder != "" {
		return fmt.Errorf("%s has settings that the ledger has lost and not yet recovered; if this persists, see the logs of both", holder)
	}
	for _, node := range l.expandPools(l.state.GetSettings()).Processes {
		if node.Role != config.RoleLedger && l.findRecentStatus(now, topology.NodeID(node.Name)) == nil && now-l.leadership.startedAt < statusWait {
			return fmt.Errorf("%s has not reported its settings to the new leader yet", node.Name)
		}
	}
	return nil
}

// RequireOtherRoles returns an error unless an edge, an aggregator or a pop-agent reports to some ledger. Ledgers and controllers
// that a restore or a replacement has superseded can still form their quorums, and only that silence shows it.
func (l *Ledger) RequireOtherRoles(now clock.Millis) error {
	isHeardByPeer := func(id topology.NodeID) bool { return l.findRecentStatus(now, id).GetLedger().GetHearsOtherRoles() }
	if l.hearsOtherRoles(now) || slices.ContainsFunc(l.env.Settings.Topology.ListNodes(config.RoleLedger), isHeardByPeer) {
		return nil
	}
	return errors.New("no edge, aggregator or pop-agent reports to these ledgers, so others may have superseded them")
}

// hearsOtherRoles returns LedgerStatus.HearsOtherRoles.
func (l *Ledger) hearsOtherRoles(now clock.Millis) bool {
	return slices.ContainsFunc(l.expandPools(l.env.Settings).Processes, func(node config.Node) bool {
		return !isRestorable(node) && l.findRecentStatus(now, topology.NodeID(node.Name)) != nil
	})
}

// ListUnreportedEdges returns, while the ledger is halted, the edges that may hold settings that its log has lost.
func (l *Ledger) ListUnreportedEdges(now clock.Millis) (names []string) {
	if l.state.halt == nil {
		return nil
	}
	for _, edge := range l.expandPools(l.state.GetSettings()).ListNodes(config.RoleEdge) {
		if l.findRecentStatus(now, edge) == nil {
			names = append(names, string(edge))
		}
	}
	return names
}

// requireEdgesWithSettings also requires that every edge has the log's newest settings.
func (l *Ledger) requireEdgesWithSettings(now clock.Millis) error {
	if err := l.RequireCurrentSettings(now); err != nil {
		return err
	}
	current := l.state.GetSettings()
	var names []string
	for _, edge := range l.expandPools(current).ListNodes(config.RoleEdge) {
		if l.findRecentStatus(now, edge).GetSettingsDigest() != current.GetDigest() {
			names = append(names, string(edge))
		}
	}
	if len(names) > 0 {
		return fmt.Errorf("edges are unreachable, or have not installed settings version %d: %s", current.Version, config.FormatNames(names))
	}
	return nil
}
