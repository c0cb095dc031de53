package httpapi

import (
	"cmp"
	"net/http"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi/cmcd"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
)

// maxThroughputKbps caps a reported throughput. Larger values come from a cache or a timer's resolution.
const maxThroughputKbps = 1_000_000

// convertRecord interprets the keys of record. It leaves the time unset.
func (c *catalog) convertRecord(state *playback.State, record *cmcd.Record) polling.Measurement {
	m := polling.Measurement{Path: topology.NoPop}
	if !record.IsVersionKnown() {
		return m
	}
	isOfPop := true
	if len(record.URL) > 0 {
		m.Path, isOfPop = c.findPathOfURL(state.Cohort, record.URL)
	}
	// A session that has ended is not reported as leaving: that would free its budget while a gate honors its grant.
	if string(record.State) == "e" || string(record.State) == "q" {
		return m
	}
	if record.IsNeededForPlayback() {
		m.ErrorCount = countErrors(record)
	}
	if record.DescribesVideo() {
		c.channels[state.Channel].convertVideoValues(&m, record)
	} else if string(record.ObjectType) == "a" {
		m.Flags |= player.HasAudio
	}
	convertPlayerState(&m, record)
	if !isOfPop {
		m.DropPathValues()
	}
	return m
}

// countErrors returns the number of failed requests that record shows on its path.
func countErrors(record *cmcd.Record) uint32 {
	hasResponseCode := record.Fields&cmcd.HasResponseCode != 0
	if hasResponseCode && !isDeliveryError(record.ResponseCode) {
		// A player adds the codes of earlier errors to its next request, whichever host had caused them.
		return 0
	}
	if hasResponseCode || string(record.Event) == "e" || string(record.State) == "f" {
		return max(record.ErrorCount, 1)
	}
	return record.ErrorCount
}

// isDeliveryError reports whether status blames the path. 0 means no response. 401 and 403 are refusals by the gate.
func isDeliveryError(status uint32) bool {
	return status == 0 || status >= http.StatusInternalServerError || status == http.StatusNotFound || status == http.StatusTooManyRequests
}

func convertPlayerState(m *polling.Measurement, record *cmcd.Record) {
	// A player that renders nothing, such as one that preloads, keeps no viewer waiting.
	if record.Fields&cmcd.NonRendered != 0 {
		m.HasState = true
		return
	}
	switch state := string(record.State); {
	case state == "r" || state == "f":
		// hls.js goes on reporting the buffer that it had at its last append.
		m.Flags |= player.Stalled | player.HasBuffer
		m.BufferMs = 0
	case state == "s" || state == "k" || state == "d":
		m.Flags |= player.Starting
	case record.Fields&cmcd.Starved != 0:
		m.Flags |= player.Stalled
	case state == "" && record.Fields&cmcd.Urgent != 0:
		// Version 1 has no state. su without bs is startup or a seek, and its empty buffer is no stall.
		m.Flags |= player.Starting
	case state == "":
		return
	}
	m.HasState = true
	m.IsPaused = string(record.State) == "a"
}

func (c *channelCatalog) convertVideoValues(m *polling.Measurement, record *cmcd.Record) {
	// A bitrate or throughput of 0 is a player's way to say that it has no value yet. Players fetch the initialization
	// segments of renditions that they never play.
	if kbps := cmp.Or(record.BitrateKbps, record.AggregateKbps); kbps > 0 && string(record.ObjectType) != "i" {
		m.BitrateKbps = c.Ladder[c.findNearestRung(kbps)]
		m.Flags |= player.HasBitrate
	}
	if record.ThroughputKbps > 0 {
		m.ThroughputKbps = min(record.ThroughputKbps, maxThroughputKbps)
		m.Flags |= player.HasThroughput
	}
	// So is a buffer of 0, unless the record also has a state.
	if record.Fields&cmcd.HasBuffer != 0 && (record.BufferMs > 0 || len(record.State) > 0 || record.Fields&cmcd.Starved != 0) {
		m.BufferMs = record.BufferMs
		m.Flags |= player.HasBuffer
	}
	if record.Fields&cmcd.HasRequestAge != 0 {
		m.RequestAgeMs = record.RequestAgeMs
		m.RequestBytes = record.RequestBytes
		m.Flags |= player.HasRequest
	}
	if record.SegmentBytes > 0 {
		m.SegmentBytes = record.SegmentBytes
		m.SegmentDownloadMs = record.SegmentDownloadMs
		m.Flags |= player.HasSegment
	}
}
