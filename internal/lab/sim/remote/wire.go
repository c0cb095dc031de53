package remote

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/runtime/clock"
)

// playerMessage goes from a player process to a PoP process, in a gob stream. It has Demands, Usages or Playlists.
type playerMessage struct {
	// Time is the start of the step of Demands.
	Time    clock.Millis
	Demands []popDemand
	Usages  []popUsage
	// Playlists are those that the players have needed in the last second.
	Playlists []plant.PlaylistRequest
}

type popDemand struct {
	Pop topology.PopID
	// Demand is nil if there is none.
	Demand *plant.Demand
}

type popUsage struct {
	Pop   topology.PopID
	Usage plant.Usage
}

// shareMessage answers a playerMessage that has Demands.
type shareMessage struct {
	Time clock.Millis
	// Shares is parallel to Demands.
	Shares []int32
}
