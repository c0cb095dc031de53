package popagent

import (
	"errors"
	"io/fs"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/datadir"
)

// isAddressed reports whether a report of pop with useStandby gives its headroom to this agent.
func (a *Agent) isAddressed(pop topology.PopID, useStandby bool) bool {
	return useStandby == a.isStandby(pop) && a.isRoleConfirmed(pop)
}

func (a *Agent) isStandby(pop topology.PopID) bool {
	return a.env.Settings.Topology.Pops[pop].StandbyAgent == a.env.Self
}

// isRoleConfirmed reports whether the other agent of pop has left this agent's role. A report names a role, which the other
// agent takes for its own until it has the settings that gave it to this one.
func (a *Agent) isRoleConfirmed(pop topology.PopID) bool {
	peerID := a.findPeerID(pop)
	if peerID == "" {
		// An old disk may lack the other agent.
		return a.env.AreSettingsConfirmed()
	}
	other := a.openPeer(peerID)
	// A deployment file names no change of roles, and an old disk lacks the later ones.
	areSettingsCurrent := a.env.Settings.Version != 0 && a.env.AreSettingsConfirmed()
	showsOtherRole := other.heartbeat != nil && slices.Contains(other.heartbeat.StandbyPops, uint32(pop)) != a.isStandby(pop)
	return (areSettingsCurrent || showsOtherRole) && other.settingsVersion >= a.pops[pop].roleChange.GetVersion()
}

// isKnownToPeer reports whether the other agent of a declared pop keeps to half of its headroom unless this one yields. It
// does so once it has the settings that added this one.
func (a *Agent) isKnownToPeer(pop topology.PopID) bool {
	peerID := a.findPeerID(pop)
	if peerID == "" {
		return true
	}
	other := a.openPeer(peerID)
	if a.env.Settings.Version == 0 {
		return slices.ContainsFunc(other.heartbeat.GetPops(), func(listed *message.PopLeases) bool { return listed.Pop == uint32(pop) })
	}
	return other.settingsVersion >= a.pops[pop].roleChange.GetAddedVersion()
}

// updateAwaitedPeers follows each change of the settings or of a peer's heartbeat. The tokens that a peer has granted before
// it knew of this agent need a takeover.
func (a *Agent) updateAwaitedPeers(now clock.Millis) {
	for index, p := range a.pops {
		if p == nil || !p.isDeclared {
			continue
		}
		wasAwaiting := p.isAwaitingPeer
		p.isAwaitingPeer = !a.isKnownToPeer(topology.PopID(index))
		if wasAwaiting && !p.isAwaitingPeer {
			p.shareLimit = shareLimit{noShare, now + leaseTakeoverDelay}
		}
	}
}

// listStandbyPops returns the PoPs whose standby is this agent, and whose primary is peerID.
func (a *Agent) listStandbyPops(peerID topology.NodeID) (pops []uint32) {
	for index, pop := range a.env.Settings.Topology.Pops {
		if pop.StandbyAgent == a.env.Self && pop.Agent == peerID {
			pops = append(pops, uint32(index))
		}
	}
	return pops
}

// loadPeerVersions lets a restarted agent use a role whose former holder is down now, but has confirmed the change before. A
// missing or outdated file only makes it wait for a heartbeat.
func (a *Agent) loadPeerVersions() {
	stored := &message.AgentPeers{}
	if _, err := a.files.Read(datadir.PeersFile, stored); err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			a.env.Logger.Warn("stored settings versions of peers are unreadable", "error", err)
		}
		return
	}
	for _, entry := range stored.Peers {
		a.openPeer(topology.NodeID(entry.Agent)).settingsVersion = entry.SettingsVersion
	}
}

// storePeerVersions starts to write the peers' settings versions if one has changed, and the settings have a change of roles.
func (a *Agent) storePeerVersions() {
	if !a.hasUnstoredPeerVersion || len(a.env.Settings.GetMessage().GetAgentRoleChanges()) == 0 || !a.files.GetLastWrite().IsDone() {
		return
	}
	a.hasUnstoredPeerVersion = false
	content := &message.AgentPeers{}
	for _, other := range a.peers {
		content.Peers = append(content.Peers, &message.AgentPeer{Agent: string(other.id), SettingsVersion: other.settingsVersion})
	}
	a.files.Write(datadir.PeersFile, content, "")
}
