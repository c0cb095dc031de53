// Package settings is the versioned state that an operator controls: the deployment, with its cap and steering
// mode, and the overrides.
package settings

import (
	"fmt"
	"math"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// Settings is one immutable version. Version 0 is the deployment file that a node started with; the ledger
// replicates and distributes later ones.
type Settings struct {
	Version  uint64
	Topology *topology.Topology
	// Overrides includes those that have expired since the version was made.
	Overrides []*Override

	// encoded is nil in version 0.
	encoded           *message.Settings
	digest            uint64
	overridesByRegion [][]*Override
	// maxSteeredHash is the highest session hash in the canary.
	maxSteeredHash uint64
}

// NewInitial returns version 0 for a valid deployment.
func NewInitial(deployment *config.Deployment) *Settings {
	return &Settings{
		Topology:          topology.New(deployment),
		overridesByRegion: make([][]*Override, len(deployment.Regions)),
		maxSteeredHash:    uint64(deployment.Steering.CanaryShare*math.MaxUint32) << 32,
	}
}

func parseDeployment(encoded *message.Settings) (*config.Deployment, error) {
	return config.Parse(fmt.Sprintf("settings version %d", encoded.Version), encoded.DeploymentYaml)
}

// Decode validates and indexes a version.
func Decode(encoded *message.Settings) (*Settings, error) {
	deployment, err := parseDeployment(encoded)
	if err != nil {
		return nil, err
	}
	s := NewInitial(deployment)
	s.Version = encoded.Version
	s.encoded = encoded
	s.digest = computeDigest(encoded)
	for _, definition := range encoded.Overrides {
		if err := s.addOverride(definition); err != nil {
			return nil, err
		}
	}
	return s, nil
}

func (s *Settings) addOverride(definition *message.Override) error {
	override, err := NewOverride(s.Topology, definition)
	if err != nil {
		return fmt.Errorf("override %d: %w", definition.Id, err)
	}
	s.Overrides = append(s.Overrides, override)
	for region, isSelected := range override.cohorts.regions {
		if isSelected {
			s.overridesByRegion[region] = append(s.overridesByRegion[region], override)
		}
	}
	return nil
}

// BuildFirstVersion returns the deployment of s as version 1, which a ledger leader proposes to an empty history.
func (s *Settings) BuildFirstVersion(now clock.Millis) (*message.Settings, error) {
	data, err := s.Topology.Deployment.Marshal()
	if err != nil {
		return nil, err
	}
	return &message.Settings{
		Version: 1, ChangedAtMs: int64(now), Author: "steer", Reason: "deployment file at the first start", DeploymentYaml: data,
		FileCap: formatCap(s.Topology.Deployment), FileSteering: formatSteering(s.Topology.Deployment),
		Revision: &message.Revision{HistoryId: uint64(now), Rank: int64(now)},
	}, nil
}

// GetMessage returns the encoded form of s, or nil for version 0. The caller must not modify it.
func (s *Settings) GetMessage() *message.Settings { return s.encoded }

// IsSteered reports whether session follows the planner. Raising the canary share only adds sessions.
func (s *Settings) IsSteered(session uint64) bool {
	switch s.Topology.Deployment.Steering.Mode {
	case config.ModeShadow:
		return false
	case config.ModeCanary:
		return hashSession(session) <= s.maxSteeredHash
	default:
		return true
	}
}

// hashSession is independent of the low-order patterns in session identifiers, and of other hashes of them.
func hashSession(session uint64) uint64 {
	hash := (session ^ 0x63616e617279) * 0xd6e8feb86659fd93
	hash = (hash ^ hash>>32) * 0xd6e8feb86659fd93
	return hash ^ hash>>32
}

// IsPopAllowed reports whether cohort may use pop: the PoP is not retired, drained or forbidden, and the cohort is
// not pinned to other PoPs.
func (s *Settings) IsPopAllowed(now clock.Millis, cohort topology.CohortID, pop topology.PopID) bool {
	for _, override := range s.overridesByRegion[cohort.Region()] {
		if override.excludedPops[pop] && override.AppliesTo(now, cohort) {
			return false
		}
	}
	return !s.Topology.Deployment.Pops[pop].Retired
}

// GetCeilingLimit returns the lowest ceiling limit on all channels of cohort in kbit/s, or math.MaxUint32 if there is none.
func (s *Settings) GetCeilingLimit(now clock.Millis, cohort topology.CohortID) uint32 {
	return s.findLimit(now, cohort, "")
}

// GetSessionLimit is GetCeilingLimit for a session of channel.
func (s *Settings) GetSessionLimit(now clock.Millis, cohort topology.CohortID, channel topology.ChannelID) uint32 {
	return s.findLimit(now, cohort, s.Topology.Channels[channel].Name)
}

func (s *Settings) findLimit(now clock.Millis, cohort topology.CohortID, channelName string) uint32 {
	limit := uint32(math.MaxUint32)
	for _, override := range s.overridesByRegion[cohort.Region()] {
		if override.CeilingKbps != 0 && (override.channelName == "" || override.channelName == channelName) && override.AppliesTo(now, cohort) {
			limit = min(limit, override.CeilingKbps)
		}
	}
	return limit
}
