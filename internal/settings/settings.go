// Package settings is the versioned state that an operator controls: the deployment, overrides and steering mode.
package settings

import (
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/topology"
)

// Settings is one immutable version. Version 0 is the deployment file that a node started with; the ledger
// replicates and distributes later ones.
type Settings struct {
	Version  uint64
	Topology *topology.Topology
}

// NewInitial returns version 0 for a valid deployment.
func NewInitial(deployment *config.Deployment) *Settings {
	return &Settings{Topology: topology.New(deployment)}
}
