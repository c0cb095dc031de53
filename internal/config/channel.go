package config

import (
	"cmp"
	"time"
)

// DefaultChannelName names the channel of a deployment's top-level ladder_kbps.
const DefaultChannelName = "default"

// Channel is one stream. It has either LadderKbps or Renditions. Each field of Encoding and Player that it leaves unset
// has the deployment's value.
type Channel struct {
	Name       string      `yaml:"name"`
	LadderKbps []int       `yaml:"ladder_kbps,omitempty,flow"`
	Renditions []Rendition `yaml:"renditions,omitempty"`
	Encoding   Encoding    `yaml:"encoding,omitempty,flow"`
	Player     Player      `yaml:"player,omitempty,flow"`
}

// Rendition is one video encoding of a channel, as its manifest declares it.
type Rendition struct {
	// Codec is equal for the renditions between which a player can switch.
	Codec string `yaml:"codec,omitempty"`
	// Kbps is the nominal video bitrate.
	Kbps int `yaml:"kbps"`
	// BandwidthKbps has the BANDWIDTH of the rendition's variants, one for each audio group.
	BandwidthKbps []int `yaml:"bandwidth_kbps,flow"`
}

// Encoding describes the bytes that a stream adds to its nominal video bitrates. The zero value is constant-bitrate
// video without audio.
type Encoding struct {
	// AudioKbps is the bitrate of the audio that is downloaded with every rendition.
	AudioKbps int `yaml:"audio_kbps,omitempty"`
	// OverheadRatio is the protocol overhead that providers bill on top of all media bytes.
	OverheadRatio float64 `yaml:"overhead_ratio,omitempty"`
	// PeakRatio is the size of the largest video segment divided by the nominal size. 0 means 1.
	PeakRatio float64 `yaml:"peak_ratio,omitempty"`
	// ReloadKbps is the bitrate at which a player reloads its playlists or its MPD.
	ReloadKbps int `yaml:"reload_kbps,omitempty"`
	// RequestsPerSegment is the requests of a player in each segment duration. Read it with GetRequestsPerSegment.
	RequestsPerSegment int `yaml:"requests_per_segment,omitempty"`
}

// GetRequestsPerSegment defaults to a video and an audio segment, and a reload of the playlist of each.
func (e Encoding) GetRequestsPerSegment() int { return cmp.Or(e.RequestsPerSegment, 4) }

// GetPeakRatio returns PeakRatio with its default applied.
func (e Encoding) GetPeakRatio() float64 { return cmp.Or(e.PeakRatio, 1) }

func validateEncoding(f field, encoding Encoding) {
	requireRange(f.at("audio_kbps"), encoding.AudioKbps, 0, 10_000)
	requireRange(f.at("overhead_ratio"), encoding.OverheadRatio, 0, 1)
	requireRange(f.at("peak_ratio"), encoding.GetPeakRatio(), 1, 10)
	requireRange(f.at("reload_kbps"), encoding.ReloadKbps, 0, 100_000)
	requireRange(f.at("requests_per_segment"), encoding.GetRequestsPerSegment(), 1, 64)
}

// ListChannels returns every channel with its inherited values. That of the top-level ladder_kbps, if any, is the first.
func (d *Deployment) ListChannels() (channels []Channel) {
	if len(d.LadderKbps) > 0 {
		channels = append(channels, Channel{Name: DefaultChannelName, LadderKbps: d.LadderKbps})
	}
	channels = append(channels, d.Channels...)
	for index := range channels {
		encoding := &channels[index].Encoding
		encoding.AudioKbps = cmp.Or(encoding.AudioKbps, d.Encoding.AudioKbps)
		encoding.OverheadRatio = cmp.Or(encoding.OverheadRatio, d.Encoding.OverheadRatio)
		encoding.PeakRatio = cmp.Or(encoding.PeakRatio, d.Encoding.PeakRatio)
		encoding.ReloadKbps = cmp.Or(encoding.ReloadKbps, d.Encoding.ReloadKbps)
		encoding.RequestsPerSegment = cmp.Or(encoding.RequestsPerSegment, d.Encoding.RequestsPerSegment)
		player := &channels[index].Player
		player.SegmentDuration = cmp.Or(player.SegmentDuration, d.Player.SegmentDuration)
		player.MaxBuffer = cmp.Or(player.MaxBuffer, d.Player.MaxBuffer)
		player.RequestTimeout = cmp.Or(player.RequestTimeout, d.Player.RequestTimeout)
		player.RetryInterval = cmp.Or(player.RetryInterval, d.Player.RetryInterval)
		player.ReportInterval = cmp.Or(player.ReportInterval, d.Player.ReportInterval)
		player.DirectiveHold = cmp.Or(player.DirectiveHold, d.Player.DirectiveHold)
	}
	return channels
}

func (v *validator) validateChannels() {
	names := newNameSet("channels")
	validateEncoding(v.root.at("encoding"), v.Encoding)
	validatePlayer(v.root.at("player"), v.Player)
	if len(v.LadderKbps) > 0 || len(v.Channels) == 0 {
		validateBitrates(v.root.at("ladder_kbps"), v.LadderKbps)
	}
	v.root.at("channels").requireCount(len(v.Channels), 0, maxChannelCount)
	channels := v.ListChannels()
	for index, channel := range channels[len(channels)-len(v.Channels):] {
		f := v.root.at("channels", index)
		names.define(f.at("name"), channel.Name, index)
		f.at("name").require(channel.Name != DefaultChannelName || len(v.LadderKbps) == 0,
			"%q is already the name of the channel of the top-level ladder_kbps", channel.Name)
		validateRenditions(f, channel)
		validateEncoding(f.at("encoding"), channel.Encoding)
		validatePlayer(f.at("player"), channel.Player)
		const shared = "is the same for all channels; set it in the top-level player section, where it is %v"
		f.at("player", "report_interval").require(channel.Player.ReportInterval == v.Player.ReportInterval, shared, v.Player.ReportInterval)
		f.at("player", "directive_hold").require(channel.Player.DirectiveHold == v.Player.DirectiveHold, shared, v.Player.DirectiveHold)
	}
}

func validateRenditions(f field, channel Channel) {
	if len(channel.Renditions) == 0 {
		validateBitrates(f.at("ladder_kbps"), channel.LadderKbps)
		return
	}
	f.at("ladder_kbps").require(len(channel.LadderKbps) == 0, "cannot be combined with renditions")
	f.at("renditions").requireCount(len(channel.Renditions), 1, maxRungCount)
	for index, rendition := range channel.Renditions {
		bandwidths := f.at("renditions", index, "bandwidth_kbps")
		requireRange(f.at("renditions", index, "kbps"), rendition.Kbps, 1, maxKbps)
		bandwidths.requireCount(len(rendition.BandwidthKbps), 1, maxRungCount)
		for position, kbps := range rendition.BandwidthKbps {
			requireRange(bandwidths.at(position), kbps, rendition.Kbps, 2*maxKbps)
		}
	}
}

func validateBitrates(ladder field, ladderKbps []int) {
	ladder.requireCount(len(ladderKbps), 1, maxRungCount)
	for index, kbps := range ladderKbps {
		requireRange(ladder.at(index), kbps, 1, maxKbps)
		if index > 0 {
			previous := ladderKbps[index-1]
			ladder.at(index).require(kbps > previous, "%d must be above the previous rung, %d", kbps, previous)
		}
	}
}

func validatePlayer(f field, player Player) {
	requireRange(f.at("segment_duration"), player.SegmentDuration, 100*time.Millisecond, 30*time.Second)
	requireRange(f.at("max_buffer"), player.MaxBuffer, player.SegmentDuration, 2*time.Minute)
	requireRange(f.at("request_timeout"), player.RequestTimeout, 100*time.Millisecond, time.Minute)
	requireRange(f.at("retry_interval"), player.RetryInterval, 50*time.Millisecond, time.Minute)
	requireRange(f.at("report_interval"), player.ReportInterval, 100*time.Millisecond, 10*time.Second)
	requireRange(f.at("directive_hold"), player.DirectiveHold, player.ReportInterval+time.Second, 20*time.Second)
}
