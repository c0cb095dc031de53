package scenario

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/yamlfile"
)

// The limits of a segment's size, relative to its nominal size.
const (
	MinSegmentFactor = 0.5
	MaxSegmentFactor = 1.6
)

// idealGoodput is the usable share of a PoP's capacity under unbounded demand, in the ideal world.
const idealGoodput = 0.7

const defaultMeterDelay = time.Minute

// Preset names the values from which Conditions start. The empty string stands for those of the ideal world.
type Preset string

// PresetField selects NewFieldConditions.
const PresetField Preset = "field"

// UnmarshalText ignores letter case.
func (p *Preset) UnmarshalText(text []byte) error { return yamlfile.DecodeKeyword(p, text) }

// Integration is the way in which a provider's PoPs work with the control plane.
type Integration string

// The integrations.
const (
	// IntegrationIdeal reports at each whole second, with headroom at the mean bitrate of its viewers.
	IntegrationIdeal Integration = "ideal"
	// IntegrationManaged sends adverts with a lifetime and prompt logs, and runs the self-run gate.
	IntegrationManaged Integration = "managed"
	// IntegrationCommercial has a declared capacity, a late meter and late logs, and runs the edge-compute gate.
	IntegrationCommercial Integration = "commercial"
	// IntegrationBasic sends one-second adverts, and has neither logs nor a gate.
	IntegrationBasic Integration = "basic"
)

// UnmarshalText ignores letter case.
func (i *Integration) UnmarshalText(text []byte) error { return yamlfile.DecodeKeyword(i, text) }

// PlayerShares divides the audience among the kinds of player.
type PlayerShares struct {
	Module   float64 `yaml:"module"`
	Standard float64 `yaml:"standard"`
	Passive  float64 `yaml:"passive"`
}

// Conditions are the ways in which real streams, players and PoPs differ from the ideal world.
type Conditions struct {
	Preset               Preset        `yaml:"preset,omitempty"`
	SegmentSizeSigma     float64       `yaml:"segment_size_sigma"`
	AudioKbps            int           `yaml:"audio_kbps"`
	OverheadRatio        float64       `yaml:"overhead_ratio"`
	SynchronizedShare    float64       `yaml:"synchronized_share"`
	PlayerShares         PlayerShares  `yaml:"player_shares"`
	SwitchDelay          time.Duration `yaml:"switch_delay"`
	ControlRTT           time.Duration `yaml:"control_rtt"`
	PausesPerHour        float64       `yaml:"pauses_per_hour"`
	AccessOutagesPerHour float64       `yaml:"access_outages_per_hour"`
	BackgroundLoad       float64       `yaml:"background_load"`
	// OverloadGoodput holds the lowest and the highest value that a PoP draws.
	OverloadGoodput []float64     `yaml:"overload_goodput,flow"`
	ReportLoss      float64       `yaml:"report_loss"`
	ReportDelay     time.Duration `yaml:"report_delay"`
	// Integrations are assigned to the providers in turn.
	Integrations []Integration `yaml:"integrations,flow"`

	// The remaining fields serve ablations and fault tests, so no preset sets them. See journal/field-world.md.

	// PollingModuleShare is the share of module players that have no socket: they poll at the TTL and get no pushes.
	PollingModuleShare float64 `yaml:"polling_module_share,omitempty"`
	// MisreportingShare is the share of players that report a false throughput or buffer.
	MisreportingShare float64 `yaml:"misreporting_share,omitempty"`
	// IgnoreCeilingShare is the share of module players that keep neither their ceiling nor their token bucket.
	IgnoreCeilingShare float64 `yaml:"ignore_ceiling_share,omitempty"`
	// NoFailoverShare is the share of players without the module that retry a failed path until they are directed away.
	NoFailoverShare float64 `yaml:"no_failover_share,omitempty"`
	// MeterDelay is the age of a commercial PoP's meter readings, in whole seconds, or 0 for defaultMeterDelay.
	MeterDelay time.Duration `yaml:"meter_delay,omitempty"`
	// GatedProviders, unless it is 0, removes the gate from all but that many leading providers.
	GatedProviders int `yaml:"gated_providers,omitempty"`
	// DisableGates removes the gate from every integration.
	DisableGates bool `yaml:"disable_gates,omitempty"`
	// SharedPlaylists gives shared playlists to every provider without a gate.
	SharedPlaylists bool `yaml:"shared_playlists,omitempty"`
	// DVRWindow is the length of the shared playlists in a run of real processes. They have at least six segments.
	DVRWindow time.Duration `yaml:"dvr_window,omitempty"`
	// DisableAdvertFields makes managed PoPs advertise as basic ones do.
	DisableAdvertFields bool `yaml:"disable_advert_fields,omitempty"`
	// DisableDeclaredKbps makes commercial PoPs declare only a count, at reference_kbps.
	DisableDeclaredKbps bool `yaml:"disable_declared_kbps,omitempty"`
}

// NewFieldConditions returns the values of PresetField.
func NewFieldConditions() *Conditions {
	return &Conditions{
		Preset: PresetField, SegmentSizeSigma: 0.25, AudioKbps: 128, OverheadRatio: 0.04, SynchronizedShare: 0.5,
		PlayerShares: PlayerShares{Module: 0.6, Standard: 0.3, Passive: 0.1},
		SwitchDelay:  300 * time.Millisecond, ControlRTT: 150 * time.Millisecond, PausesPerHour: 2, AccessOutagesPerHour: 1,
		BackgroundLoad: 0.2, OverloadGoodput: []float64{0.5, 1}, ReportLoss: 0.02, ReportDelay: 1500 * time.Millisecond,
		Integrations: []Integration{IntegrationManaged, IntegrationCommercial, IntegrationBasic},
	}
}

func newIdealConditions() *Conditions {
	return &Conditions{
		PlayerShares: PlayerShares{Module: 1}, OverloadGoodput: []float64{idealGoodput, idealGoodput},
		Integrations: []Integration{IntegrationIdeal},
	}
}

// GetConditions returns s.Conditions, or the values of the ideal world if s has none.
func (s *Scenario) GetConditions() *Conditions {
	if s.Conditions == nil {
		return newIdealConditions()
	}
	return s.Conditions
}

// Scale returns a copy of c in which each number is factor times as far from its value in the ideal world, within its
// valid range. The integrations and the ablation fields stay.
func (c *Conditions) Scale(factor float64) *Conditions {
	scaled := *c
	scaled.SegmentSizeSigma *= factor
	scaled.AudioKbps = int(math.Round(factor * float64(c.AudioKbps)))
	scaled.OverheadRatio *= factor
	scaled.SynchronizedShare = min(1, factor*c.SynchronizedShare)
	scaled.SwitchDelay = time.Duration(factor * float64(c.SwitchDelay))
	scaled.ControlRTT = time.Duration(factor * float64(c.ControlRTT))
	scaled.PausesPerHour *= factor
	scaled.AccessOutagesPerHour *= factor
	scaled.BackgroundLoad = min(maxBackgroundLoad, factor*c.BackgroundLoad)
	scaled.ReportLoss = min(maxReportLoss, factor*c.ReportLoss)
	scaled.ReportDelay = time.Duration(factor * float64(c.ReportDelay))
	shareFactor := factor / max(1, factor*(c.PlayerShares.Standard+c.PlayerShares.Passive))
	scaled.PlayerShares.Standard *= shareFactor
	scaled.PlayerShares.Passive *= shareFactor
	scaled.PlayerShares.Module = max(0, 1-scaled.PlayerShares.Standard-scaled.PlayerShares.Passive)
	scaled.OverloadGoodput = nil
	for _, goodput := range c.OverloadGoodput {
		scaled.OverloadGoodput = append(scaled.OverloadGoodput, min(1, max(minGoodput, idealGoodput+factor*(goodput-idealGoodput))))
	}
	return &scaled
}

// GetIntegration returns the integration of the provider at index.
func (c *Conditions) GetIntegration(index int) Integration {
	return c.Integrations[index%len(c.Integrations)]
}

// GetMeterDelay returns the age of a commercial PoP's meter readings.
func (c *Conditions) GetMeterDelay() time.Duration { return cmp.Or(c.MeterDelay, defaultMeterDelay) }

// GetGate returns the gate of the provider at index.
func (c *Conditions) GetGate(index int) config.Gate {
	switch integration := c.GetIntegration(index); {
	case c.DisableGates || c.GatedProviders > 0 && index >= c.GatedProviders:
		return ""
	case integration == IntegrationManaged:
		return config.GateSelfRun
	case integration == IntegrationCommercial:
		return config.GateEdgeCompute
	default:
		return ""
	}
}

// buildEncoding returns what an operator knows of the stream's bytes.
func (c *Conditions) buildEncoding() config.Encoding {
	encoding := config.Encoding{AudioKbps: c.AudioKbps, OverheadRatio: c.OverheadRatio}
	if c.SegmentSizeSigma > 0 {
		encoding.PeakRatio = MaxSegmentFactor
	}
	return encoding
}

// newBaseConditions returns the values of preset, for the keys of document to replace.
func newBaseConditions(preset Preset, document *yamlfile.Document) *Conditions {
	base := newIdealConditions()
	if preset == PresetField {
		base = NewFieldConditions()
	}
	if document.HasField("conditions.player_shares") {
		base.PlayerShares = PlayerShares{}
	}
	return base
}

const (
	maxBackgroundLoad = 0.9
	maxReportLoss     = 0.9
	minGoodput        = 0.05
)

func (v *validator) validateConditions() {
	c := v.GetConditions()
	v.Require(c.Preset == "" || c.Preset == PresetField, "conditions.preset", "%q is not a preset; expected field", c.Preset)
	requireRange(v, "conditions.segment_size_sigma", c.SegmentSizeSigma, 0, 2)
	requireRange(v, "conditions.audio_kbps", c.AudioKbps, 0, 10_000)
	requireRange(v, "conditions.overhead_ratio", c.OverheadRatio, 0, 1)
	requireRange(v, "conditions.synchronized_share", c.SynchronizedShare, 0, 1)
	requireRange(v, "conditions.switch_delay", c.SwitchDelay, 0, 10*time.Second)
	requireRange(v, "conditions.control_rtt", c.ControlRTT, 0, 2*time.Second)
	requireRange(v, "conditions.pauses_per_hour", c.PausesPerHour, 0, 3600)
	requireRange(v, "conditions.access_outages_per_hour", c.AccessOutagesPerHour, 0, 3600)
	requireRange(v, "conditions.background_load", c.BackgroundLoad, 0, maxBackgroundLoad)
	requireRange(v, "conditions.report_loss", c.ReportLoss, 0, maxReportLoss)
	requireRange(v, "conditions.report_delay", c.ReportDelay, 0, time.Minute)
	requireRange(v, "conditions.polling_module_share", c.PollingModuleShare, 0, 1)
	requireRange(v, "conditions.misreporting_share", c.MisreportingShare, 0, 1)
	requireRange(v, "conditions.ignore_ceiling_share", c.IgnoreCeilingShare, 0, 1)
	requireRange(v, "conditions.no_failover_share", c.NoFailoverShare, 0, 1)
	v.requireMultiple("conditions.meter_delay", c.MeterDelay, time.Second, 0, 24*time.Hour)
	requireRange(v, "conditions.gated_providers", c.GatedProviders, 0, len(v.Topology.Providers))
	v.Require(c.GatedProviders == 0 || !c.DisableGates, "conditions.gated_providers", "cannot be combined with disable_gates")
	requireRange(v, "conditions.dvr_window", c.DVRWindow, 0, 4*time.Hour)
	v.Require(c.DVRWindow == 0 || c.SharedPlaylists, "conditions.dvr_window", "needs shared_playlists")
	shares := c.PlayerShares
	requireRange(v, "conditions.player_shares.module", shares.Module, 0, 1)
	requireRange(v, "conditions.player_shares.standard", shares.Standard, 0, 1)
	requireRange(v, "conditions.player_shares.passive", shares.Passive, 0, 1)
	v.requireUnitSum("conditions.player_shares", shares.Module+shares.Standard+shares.Passive)
	if v.requireLength("conditions.overload_goodput", len(c.OverloadGoodput), 2, 2) {
		requireRange(v, "conditions.overload_goodput[0]", c.OverloadGoodput[0], minGoodput, 1)
		requireRange(v, "conditions.overload_goodput[1]", c.OverloadGoodput[1], c.OverloadGoodput[0], 1)
	}
	v.requireLength("conditions.integrations", len(c.Integrations), 1, 16)
	known := []Integration{IntegrationManaged, IntegrationCommercial, IntegrationBasic, IntegrationIdeal}
	for index, integration := range c.Integrations {
		v.Require(slices.Contains(known, integration), fmt.Sprintf("conditions.integrations[%d]", index), "%q is not one of %v", integration, known)
	}
}
