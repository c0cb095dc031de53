package ledger_test

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/topology"
)

// network is how the PoPs serve every request.
type network int

const (
	// networkNormal takes a fifth of a segment's duration.
	networkNormal network = iota
	// networkInstant fills a whole buffer within one step.
	networkInstant
	// networkBlocked sends no bytes, so buffers drain.
	networkBlocked
	// networkFailing sends all bytes of a request and then fails it.
	networkFailing
	networkCount
)

// viewer is a player that always requests the highest rung that its ceiling permits.
type viewer struct {
	id        uint64
	edgeIndex int
	path      topology.PopID
	// held is on the issuer's clock, and ceiling on the true one.
	held, ceiling           player.Ceiling
	heldIssuedAt, repliedAt clock.Millis
	reportAt, retryAt       clock.Millis
	buffer                  clock.Millis
	kbps                    uint32
	// remainingBytes is 0 unless a request is in flight.
	remainingBytes int64
	errorCount     uint8
	isUnanswered   bool
}

func (v *viewer) getDither() float32 { return float32(v.id*2654435761%1024) / 1024 }

func (v *viewer) buildReport(now, segment clock.Millis) player.Report {
	report := player.Report{
		Session: v.id, Held: v.held, HeldIssuedAt: v.heldIssuedAt, ElapsedMs: int32(now - v.repliedAt), Path: v.path,
		BitrateKbps: v.kbps, BufferMs: uint32(v.buffer), ErrorCount: v.errorCount, Flags: player.HasBitrate | player.HasBuffer,
	}
	if v.remainingBytes > 0 {
		report.Flags |= player.HasRequest
		report.RequestBytes = uint32(int64(v.kbps)*int64(segment)/8 - v.remainingBytes)
	}
	v.errorCount = 0
	return report
}

func (v *viewer) takeDirective(now clock.Millis, directive player.Directive) {
	v.heldIssuedAt, v.repliedAt, v.isUnanswered = directive.IssuedAt, now, false
	if directive.Ceiling.Kbps != 0 {
		v.held, v.ceiling = directive.Ceiling, directive.Ceiling
		v.ceiling.HoldUntil += now - directive.IssuedAt
	}
	if directive.MoveTo != topology.NoPop {
		v.path, v.remainingBytes = directive.MoveTo, 0
	}
}

// advance plays and downloads for one step, and returns the bytes that the viewer's PoP sent.
func (v *viewer) advance(w *world) (byteCount int64) {
	if v.path == topology.NoPop {
		return 0
	}
	v.buffer = max(0, v.buffer-step)
	for v.remainingBytes > 0 || v.startRequest(w) {
		sent := v.remainingBytes
		switch w.network {
		case networkBlocked:
			return byteCount
		case networkFailing:
			v.remainingBytes, v.retryAt = 0, w.now+w.terms.RetryInterval
			v.errorCount++
			return byteCount + sent
		case networkNormal:
			sent = min(sent, 5*int64(v.kbps)*int64(step)/8)
		}
		byteCount, v.remainingBytes = byteCount+sent, v.remainingBytes-sent
		if v.remainingBytes > 0 {
			break
		}
		v.buffer += w.terms.Segment
	}
	return byteCount
}

func (v *viewer) startRequest(w *world) bool {
	if w.now < v.retryAt || v.buffer > w.terms.MaxBuffer-w.terms.Segment {
		return false
	}
	ladder := w.terms.Topology.Ladder
	v.kbps = ladder[v.ceiling.RungAt(ladder, w.now)]
	if v.isUnanswered && w.network == networkFailing {
		// The promise assumes that a player whose failures reach no edge retries at the lowest rung.
		v.kbps = ladder[0]
	}
	v.remainingBytes = int64(v.kbps) * int64(w.terms.Segment) / 8
	return true
}
