package status

import (
	"fmt"
	"slices"
	"strings"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

func (d *diagnosis) checkShards() {
	var leaderless, stale, unconfirmed, underReplicated []string
	for _, shard := range d.cluster.Shards {
		name := fmt.Sprintf("%d (%s)", shard.ID, shard.Region)
		switch {
		case shard.HaltReason != "":
			d.add(Critical, kindHalted, name, "Shard %s has halted: %s", name, shard.HaltReason)
		case !shard.Coverage.IsCurrent():
		case shard.Leader == "":
			leaderless = append(leaderless, name)
		case shard.viewerCount > 0 && !d.regionTrends[shard.Region].isSurging && d.cluster.Time.Sub(shard.TelemetryNewestAt) > telemetry.MaxAge.Duration():
			stale = append(stale, name)
		case !shard.IsBudgetConfirmed:
			unconfirmed = append(unconfirmed, name)
		case slices.ContainsFunc(shard.Replicas, func(replica string) bool { return !slices.Contains(shard.CurrentReplicas, replica) }):
			underReplicated = append(underReplicated, name)
		}
	}
	d.addForAll(Critical, kindShardLeaderless, "", "Shards have no leader, and their cohorts hold the last decision", leaderless)
	d.addForAll(Warning, kindTelemetryStale, "", "Shards have no fresh telemetry, and raise no cost", stale)
	d.addForAll(Warning, kindBudgetUnconfirmed, "", "Shards cannot confirm their budget, and raise no cost", unconfirmed)
	d.addForAll(Notice, kindShardUnderReplicated, "", "Shards have a replica that is down or catching up", underReplicated)
}

func (d *diagnosis) checkStandbys() {
	t := d.Settings.Topology
	var unassigned, unreported []string
	for id, pop := range t.Pops {
		switch view := &d.cluster.Pops[id]; {
		case view.IsDrained:
		case pop.StandbyAgent == "":
			unassigned = append(unassigned, pop.Name)
		case view.Health != PopSilent && d.getLiveStatus(pop.Agent) != nil &&
			slices.Contains(d.getLiveStatus(pop.StandbyAgent).GetUnreportedStandbyPops(), uint32(id)):
			unreported = append(unreported, pop.Name)
		}
	}
	d.addForAll(Notice, kindStandbyMissing, "standby_pops", topology.NoStandbyWarning, unassigned)
	d.addForAll(Warning, kindStandbyMissing, "reports", "PoPs report to their pop-agent but not to its standby, which therefore cannot take over", unreported)
}

func (d *diagnosis) checkNodes() {
	var silent []Member
	var outdated, ahead []string
	for _, node := range d.cluster.Nodes {
		if loadErrors := d.getLiveStatus(topology.NodeID(node.Name)).GetLoadErrors(); len(loadErrors) > 0 {
			d.add(Warning, kindFilesNotLoaded, node.Name, "%s cannot load its %s", node.Name, strings.Join(loadErrors, "; "))
		}
		switch {
		case node.IsSilent:
			silent = append(silent, Member{Name: node.Name, Since: node.HeardAt})
		case node.UnreadyReason != "":
			d.add(Warning, kindNodeUnready, node.Name, "%s is not ready: %s", node.Name, node.UnreadyReason)
		case node.SettingsVersion < d.cluster.SettingsVersion:
			outdated = append(outdated, node.Name)
		case node.SettingsVersion > d.cluster.SettingsVersion && d.cluster.Budget.Leader == d.cluster.Source:
			ahead = append(ahead, node.Name)
		}
	}
	d.addForMembers(Warning, kindNodeSilent, "", "Nodes are down, cut off from "+d.cluster.Source+" or have a wrong clock", silent)
	var departing []string
	for _, node := range d.Settings.ListDepartingNodes() {
		departing = append(departing, node.Name)
	}
	d.addForAll(Notice, kindRemovalPending, "", "Removed nodes are still members of a Raft group, and must keep running", departing)
	d.addForAll(Warning, kindSettingsAhead, "", "Nodes have settings that the ledger has lost, and has not superseded yet", ahead)
	if d.Now-clock.Millis(d.Settings.GetMessage().GetChangedAtMs()) > nodestatus.MaxAge {
		d.addForAll(Warning, kindSettingsOutdated, "", "Nodes have not installed the newest settings", outdated)
	}
}
