package popagent

import (
	"errors"
	"io/fs"
	"path/filepath"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
)

// isAddressed reports whether a report of pop with useStandby gives its headroom to this agent. A report names a role,
// which the other agent takes for its own until it has the settings that gave it to this one.
func (a *Agent) isAddressed(pop topology.PopID, useStandby bool) bool {
	if change := a.pops[pop].roleChange; change != nil && a.openPeer(topology.NodeID(change.FormerHolder)).settingsVersion < change.Version {
		return false
	}
	return useStandby == (a.env.Settings.Topology.Pops[pop].StandbyAgent == a.env.Self)
}

func (a *Agent) buildPeersPath() string { return filepath.Join(a.env.DataDirectory, datadir.PeersFile) }

// loadPeerVersions lets a restarted agent use a role whose former holder is down now, but has confirmed the change before. A
// missing or outdated file only makes it wait for a heartbeat.
func (a *Agent) loadPeerVersions() {
	stored := &message.AgentPeers{}
	if err := durable.ReadMessage(a.env.FileSystem, a.buildPeersPath(), stored); err != nil {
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
	if !a.hasUnstoredPeerVersion || len(a.env.Settings.GetMessage().GetAgentRoleChanges()) == 0 || !a.peersWrite.IsDone() {
		return
	}
	a.hasUnstoredPeerVersion = false
	content := &message.AgentPeers{}
	for _, other := range a.peers {
		content.Peers = append(content.Peers, &message.AgentPeer{Agent: string(other.id), SettingsVersion: other.settingsVersion})
	}
	env, path := a.env, a.buildPeersPath()
	a.peersWrite = env.RunInBackground.Start(func() error {
		err := durable.WriteMessage(env.FileSystem, path, content)
		if err != nil {
			env.Logger.Warn("settings versions of peers not stored", "error", err)
		}
		return err
	})
}
