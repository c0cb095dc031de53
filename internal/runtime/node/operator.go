package node

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/datadir"
)

// ErrSettingsReset means that the node started from a deployment file that the ledger's settings do not extend. The
// node has stored those settings, and its process must restart to use them.
var ErrSettingsReset = errors.New("the ledger's settings do not extend this node's deployment file; restart the process to use them")

// operatorState is the part of a Node that serves the operator.
type operatorState struct {
	startedAt clock.Millis
	freeze    *message.Freeze
	status    *message.NodeStatus
	// loadErrors holds the latest failure to load each kind of local file.
	loadErrors map[string]string
	problems   []*message.Problem
	// statuses holds the newest status of each node, on a ledger.
	statuses map[topology.NodeID]*message.NodeStatus
}

func (n *Node) setSettings(current *settings.Settings) {
	if n.settings.Version != 0 && current.GetGeneration() != n.settings.GetGeneration() {
		n.generationChangedAt = n.now
	}
	n.settings = current
	n.updatePeers()
	n.links.SettingsVersion, n.links.HistoryID, n.links.Generation = n.getConfirmedVersion(), current.GetRevision().HistoryId, current.GetGeneration()
	n.receivedVersion = max(n.receivedVersion, current.Version)
}

func (n *Node) installSettings(encoded *message.Settings) {
	if encoded.GetVersion() <= n.settings.Version || n.restartErr != nil {
		return
	}
	// A version of a restored ledger must not replace later changes, of which this node may hold the last copy.
	if restored, err := settings.Decode(encoded); err == nil && !n.isUnconfirmed {
		if encoded, err = n.mergeSettings(restored); err != nil {
			n.logger.Error("restored settings rejected, because they do not fit the node's later ones", "version", restored.Version, "error", err)
			return
		}
	}
	n.replaceSettings(encoded)
}

// mergeSettings returns next with the changes of the installed settings that it lacks.
func (n *Node) mergeSettings(next *settings.Settings) (*message.Settings, error) {
	if next.LacksRevision(n.settings.GetRevision()) {
		return n.settings.BuildMerged(next)
	}
	rebased, err := n.settings.BuildRebased(next, n.now)
	if err != nil {
		n.logger.Error("changes that the ledger has lost are discarded, because they conflict with later ones", "version", next.Version, "error", err)
	}
	return cmp.Or(rebased, next.GetMessage()), nil
}

func (n *Node) replaceSettings(encoded *message.Settings) {
	n.receivedVersion = max(n.receivedVersion, encoded.Version)
	updated, err := settings.Decode(encoded)
	if err != nil {
		n.logger.Error("settings rejected", "version", encoded.Version, "error", err)
		return
	}
	n.writeFile(datadir.SettingsFile, encoded)
	if err := updated.Topology.Deployment.ValidateChange(n.settings.Topology.Deployment); err != nil {
		n.restartErr = errors.Join(ErrSettingsReset, err, n.lastWrite.Wait())
		return
	}
	n.setSettings(updated)
	maps.DeleteFunc(n.statuses, func(id topology.NodeID, _ *message.NodeStatus) bool { return updated.Topology.FindNode(id) == nil })
	n.core.Reconfigure(n.now, updated)
	n.logger.Info("settings installed", "version", updated.Version)
}

// publishStatus sends the node's status to the ledgers once per interval.
func (n *Node) publishStatus() {
	if n.now-clock.Millis(n.status.GetCreatedAtMs()) < nodestatus.Interval {
		return
	}
	previous := n.status
	n.status = &message.NodeStatus{
		CreatedAtMs: int64(n.now), StartedAtMs: int64(n.startedAt), SettingsVersion: n.settings.Version, Freeze: n.getConfirmedFreeze(),
		Disk: n.buildDiskStatus(), AdminAddress: n.adminAddress,
		LoadErrors: slices.Sorted(maps.Values(n.loadErrors)),
		Problems:   slices.Clone(n.problems), LacksRecords: n.copiedRecordsVersion != nil && *n.copiedRecordsVersion < max(1, n.settings.Version),
	}
	if !n.isUnconfirmed {
		n.status.SettingsDigest = n.settings.GetDigest()
		n.status.SettingsRevision = n.settings.GetRevision()
	}
	if n.setAside != nil && n.settings.LacksRevision(n.setAside.GetRevision()) {
		n.status.UnconfirmedDigest, n.status.UnconfirmedRevision = n.setAside.GetDigest(), n.setAside.GetRevision()
	}
	n.fillGenerationStatus(n.status)
	n.fillStatus(n.now, n.status)
	if n.replicas != nil {
		n.status.LedGroups = n.replicas.ListLedGroups()
	}
	if n.isAwaitingOrders {
		n.status.UnreadyReason = "it has not learned the current settings and freeze from a ledger, pop-agent or controller yet"
	}
	if n.settings.Topology.FindNode(n.self) == nil {
		n.status.UnreadyReason = fmt.Sprintf("settings version %d does not list it", n.settings.Version)
	}
	n.status.CapacityPeaks = status.MergeCapacityPeaks(n.now, slices.AppendSeq([]*message.NodeStatus{previous, n.status}, maps.Values(n.statuses)))
	for _, ledger := range n.settings.Topology.ListNodes(config.RoleLedger) {
		if ledger == n.self {
			n.statuses[ledger] = n.status
		} else {
			n.Send(ledger, n.status)
		}
	}
	n.auditFreezes()
	n.reconcileSettings()
	n.completeRemovals()
}

// recordStatus keeps a peer's status and its newer freeze order.
func (n *Node) recordStatus(from topology.NodeID, received *message.NodeStatus) {
	if received.CreatedAtMs <= n.statuses[from].GetCreatedAtMs() {
		return
	}
	n.statuses[from] = received
	n.mergeFreeze(received.Freeze)
}

// SetLoadError records the result of loading the local files that subject names. The node's status lists failures.
func (n *Node) SetLoadError(subject string, err error) {
	if err == nil {
		delete(n.loadErrors, subject)
		return
	}
	text := formatStatusText(subject + ": " + err.Error())
	if n.loadErrors[subject] != text {
		n.logger.Error("files not loaded; their previous content stays in use", "subject", subject, "error", err)
	}
	n.loadErrors[subject] = text
}

// GetStatus returns the node's newest status, or nil before the first Tick. The caller must not modify it.
func (n *Node) GetStatus() *message.NodeStatus { return n.status }

// GetStatusSnapshot returns what a ledger has received from all nodes.
func (n *Node) GetStatusSnapshot() *status.Snapshot {
	expanded := *n.settings
	expanded.Topology = n.ExpandPools(n.settings.Topology)
	snapshot := &status.Snapshot{Now: n.now, Self: n.self, Settings: &expanded, Statuses: maps.Clone(n.statuses)}
	snapshot.MayBeSuperseded = n.ledger.RequireOtherRoles(n.now) != nil
	for _, spend := range n.ledger.ListSpend() {
		if topology.BudgetWindow(spend.Window) == n.settings.Topology.Windows.WindowAt(n.now) {
			snapshot.Spend = proto.CloneOf(spend)
		}
	}
	return snapshot
}
