package telemetry

import (
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
)

// Class groups the sessions of a PoP by how they respond to a new ceiling.
type Class uint8

// The classes.
const (
	// ClassModule obeys a ceiling at its next request, and reports its buffer.
	ClassModule Class = iota
	// ClassGated is held to a ceiling by a gate that learns it within a poll, or by shared playlists.
	ClassGated
	// ClassFixed follows a ceiling too late to relieve congestion, or not at all.
	ClassFixed
	// ClassCount is the number of classes.
	ClassCount
)

// Classify returns the class of a player of kind on pop. hasGroup means that its token names a ceiling group.
func Classify(kind player.Kind, pop *topology.Pop, hasGroup bool) Class {
	switch {
	case kind == player.Module:
		return ClassModule
	case pop.HasSharedPlaylists && hasGroup:
		return ClassGated
	case pop.Gate == "" || kind == player.Passive && pop.Gate != config.GateSelfRun:
		return ClassFixed
	default:
		return ClassGated
	}
}

// CountViewers returns the sessions of all classes in audience, which may be nil.
func CountViewers(audience *message.PopAudience) float64 {
	return float64(audience.GetModuleCount() + audience.GetGatedCount() + audience.GetFixedCount())
}

// SumNominalKbps returns the nominal video bitrate of all classes in audience, which may be nil.
func SumNominalKbps(audience *message.PopAudience) float64 {
	return float64(audience.GetModuleKbps() + audience.GetGatedKbps() + audience.GetFixedKbps())
}

// AddAudience adds other, which may be nil, to total.
func AddAudience(total, other *message.PopAudience) {
	total.ModuleCount += other.GetModuleCount()
	total.GatedCount += other.GetGatedCount()
	total.FixedCount += other.GetFixedCount()
	total.ModuleKbps += other.GetModuleKbps()
	total.GatedKbps += other.GetGatedKbps()
	total.FixedKbps += other.GetFixedKbps()
	total.FailoverCount += other.GetFailoverCount()
}
