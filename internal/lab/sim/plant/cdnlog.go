package plant

import (
	"time"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/player"
)

// logDelays holds the time from the end of a request to its log line's arrival, for the integrations that have logs.
var logDelays = map[scenario.Integration]time.Duration{
	scenario.IntegrationManaged:    2 * time.Second,
	scenario.IntegrationCommercial: 30 * time.Second,
}

// logLine is what a PoP knows of one request: its rendition, bytes, duration and status.
type logLine struct {
	session     uint64
	viewer      int32
	byteCount   int32
	measurement polling.Measurement
}

// isLogged reports whether an edge gets a line for the request of the viewer at index that ends now on path. A module
// reports its requests itself, and a PoP that serves nothing logs nothing.
func (p *partition) isLogged(index int32, path uint16) bool {
	isNeeded := p.viewers[index].kind != player.Module || p.world.LogsModules
	return isNeeded && p.region.Paths[path].logDelaySteps > 0 && p.pathShares[path] > 0 && !p.isOffline(index)
}

// logDownload logs a request that has completed, or that the player has aborted after receivedBytes.
func (p *partition) logDownload(d *download, receivedBytes int32) {
	if receivedBytes == 0 || !p.isLogged(d.viewer, d.path) {
		return
	}
	v := &p.viewers[d.viewer]
	m := polling.Measurement{BitrateKbps: uint32(v.bitrateKbps), Flags: player.HasBitrate | player.HasThroughput}
	durationMs := float32((p.step - v.requestStep) * int32(StepMs))
	if d.remainingBytes == 0 {
		durationMs = p.computeDownloadMs(d, v.requestStep)
	}
	m.ThroughputKbps = p.clients[d.viewer].misreport.distortThroughput(max(1, uint32(8*float32(receivedBytes)/durationMs)))
	if d.remainingBytes == 0 {
		m.Flags |= player.HasSegment
		m.SegmentBytes = uint32(receivedBytes - p.audioBytes)
		m.SegmentDownloadMs = uint32(computeTransferMs(m.SegmentBytes, m.ThroughputKbps))
	}
	p.writeLogLine(d.viewer, d.path, receivedBytes, m)
}

// logError logs a request that has failed at once.
func (p *partition) logError(index int32) {
	if path := p.viewers[index].path; p.isLogged(index, path) {
		p.writeLogLine(index, path, 0, polling.Measurement{ErrorCount: 1})
	}
}

// writeLogLine applies telemetry_loss events, as to reports.
func (p *partition) writeLogLine(index int32, path uint16, byteCount int32, m polling.Measurement) {
	keepProbability, delay, _ := p.telemetry.computeLoss(p.viewers[index].cohort)
	if keepProbability < 1 && p.reportRandom.Float64() >= keepProbability {
		return
	}
	m.At = p.getUnixTime()
	m.Path = p.region.Paths[path].Pop
	delaySteps := min(p.region.Paths[path].logDelaySteps+int32(delay/StepMs), maxMessageDelaySteps)
	p.gates.logLines.schedule(p.step+delaySteps, logLine{p.sessions[index].id, index, byteCount, m})
}

// deliverLogLines sends each line that is due to the edge of its session, unless that has ended.
func (p *partition) deliverLogLines() {
	lines := p.gates.logLines.takeDue(p.step)
	for index := range lines {
		line := &lines[index]
		if s := &p.sessions[line.viewer]; s.id == line.session {
			edge := s.edge
			if p.world.balancingCount > 0 {
				edge = p.drawBalancedEdge()
			}
			batch := p.findBatch(edge)
			batch.Records = append(batch.Records, polling.Record{State: p.clients[line.viewer].state, Measurement: line.measurement, Source: polling.FromLog})
			batch.RecordBytes = append(batch.RecordBytes, line.byteCount)
		}
	}
}
