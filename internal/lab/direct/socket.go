package direct

import (
	"errors"
	"os"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// historyLength exceeds the number of reports, and of directives, that are in flight on a working connection.
const historyLength = 4

// socketState is what a module remembers of its WebSocket. Each array is indexed by a number modulo historyLength.
type socketState struct {
	*client.Socket
	reportNumber uint32
	// reportInterval is the TTL of the last directive.
	reportInterval time.Duration
	reports        [historyLength]sentReport
	directives     [historyLength]receivedDirective
}

type sentReport struct {
	address plant.ReturnAddress
	sentAt  time.Time
}

type receivedDirective struct {
	sequence uint32
	issuedAt clock.Millis
	state    string
}

// sendReport never waits for the network.
func (v *viewer) sendReport(target *edgeTarget, address plant.ReturnAddress, report *player.Report) {
	if report.Path == topology.NoPop {
		go v.joinAsModule(target, address, report)
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.hasCrossedPoll(report) {
		return
	}
	sequence := v.findTakenDirective(report)
	l := v.selectLink(target)
	switch {
	case l == nil:
	case l.socket != nil:
		v.writeReport(l, address, report, sequence)
	case v.opensSocket:
		v.opensSocket = false
		l.isBusy = true
		go v.reconnect(l, address, report, v.query)
	default:
		l.isBusy = true
		go v.pollAsModule(l, address, report, v.query)
	}
}

// findTakenDirective returns the sequence of the directive that report echoes, or 0, and keeps that directive's state for
// the next connection. v.mutex is held.
func (v *viewer) findTakenDirective(report *player.Report) uint32 {
	if v.link == nil || v.link.socket == nil {
		return 0
	}
	var taken receivedDirective
	for _, received := range v.link.socket.directives {
		if received.issuedAt == report.HeldIssuedAt && received.sequence > taken.sequence {
			taken = received
		}
	}
	if taken.sequence != 0 {
		v.query = taken.state
	}
	return taken.sequence
}

func (v *viewer) reconnect(l *link, address plant.ReturnAddress, report *player.Report, query string) {
	if err := v.openSocket(l, address, query); err != nil {
		v.failLink(l, address, err)
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	l.isBusy = false
	v.writeReport(l, address, report, 0)
}

func (v *viewer) openSocket(l *link, address plant.ReturnAddress, query string) error {
	deadline := time.Now().Add(requestTimeout)
	if err := v.dial(l, deadline); err != nil {
		return err
	}
	socket, err := l.connection.OpenSocket(query, deadline)
	if err != nil {
		return err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	l.socket = &socketState{Socket: socket}
	go func() { v.endSocket(l, address, v.readDirectives(l)) }()
	return nil
}

// endSocket handles the error that has ended the WebSocket of l.
func (v *viewer) endSocket(l *link, address plant.ReturnAddress, err error) {
	v.mutex.Lock()
	hasTimedOut := v.link == l && errors.Is(err, os.ErrDeadlineExceeded) && l.socket.HasDelivered()
	isSuspended := hasTimedOut && time.Since(v.sentAt) > l.socket.reportInterval+player.ReplyTimeout.Duration()
	if isSuspended {
		// A module that stops reporting closes its socket itself.
		v.closeLink()
	}
	isReplaced := hasTimedOut && !isSuspended
	v.opensSocket = v.opensSocket || isReplaced
	v.mutex.Unlock()
	v.failLink(l, address, err)
	if isReplaced {
		v.client.Enqueue(address.ReportAtOnce)
	}
}

// writeReport leaves an error to the goroutine that reads. v.mutex is held.
func (v *viewer) writeReport(l *link, address plant.ReturnAddress, report *player.Report, sequence uint32) {
	s := l.socket
	now := time.Now()
	if s.reportNumber == 0 {
		_ = s.SetReadDeadline(now.Add(requestTimeout))
	}
	s.reportNumber++
	s.reports[s.reportNumber%historyLength] = sentReport{address, now}
	message := v.client.convertReport(report)
	message.Number = s.reportNumber
	message.Sequence = sequence
	_ = s.SendReport(message)
}

func (c *Client) convertReport(report *player.Report) client.Report {
	measurement := polling.Measurement{
		Flags: report.Flags, HasState: report.Flags&player.HasBuffer != 0, BitrateKbps: report.BitrateKbps, ThroughputKbps: report.ThroughputKbps,
		BufferMs: report.BufferMs, RequestAgeMs: uint32(report.RequestAgeMs), RequestBytes: report.RequestBytes,
		SegmentDownloadMs: uint32(report.SegmentDownloadMs), SegmentBytes: report.SegmentBytes, ErrorCount: uint32(report.ErrorCount),
	}
	if report.ElapsedMs < 0 {
		// The protocol cannot date a measurement that a telemetry_loss event has delayed beyond the last directive.
		measurement = polling.Measurement{Flags: report.Flags & player.Resuming}
	}
	return client.Report{ElapsedMs: int64(max(0, report.ElapsedMs)), Pathway: c.Topology.Pops[report.Path].Name, CMCD: client.FormatCMCD(&measurement)}
}

func (v *viewer) readDirectives(l *link) error {
	for {
		reply, err := l.socket.ReadDirective()
		if err != nil {
			return err
		}
		delay := clock.Millis(reply.DeadlineMs) - player.ReplyTimeout
		var poll polling.Poll
		if err := v.client.convertReply(l.edge, v.session, reply, delay, &poll); err != nil {
			return err
		}
		v.takeDirective(l.socket, reply, convertToDirective(&poll), delay)
	}
}

func (v *viewer) takeDirective(s *socketState, reply *client.Reply, directive player.Directive, delay clock.Millis) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.endOutage(time.Now())
	s.reportInterval = time.Duration(reply.TTLSeconds) * time.Second
	if s.reportNumber-reply.ReportNumber >= historyLength {
		return
	}
	s.directives[reply.Sequence%historyLength] = receivedDirective{reply.Sequence, directive.IssuedAt, "state=" + reply.State}
	answered := s.reports[reply.ReportNumber%historyLength]
	_ = s.SetReadDeadline(reply.ComputeNextDeadline(answered.sentAt, v.answeredAt))
	v.client.updateStatistics(func(statistics *Statistics) {
		if latency := v.answeredAt.Sub(answered.sentAt); delay == 0 {
			statistics.Replies.Record(latency)
		} else {
			statistics.Pushes.Record(latency - delay.Duration())
		}
	})
	v.client.Enqueue(func() { answered.address.SendDirective(directive, delay) })
}

// convertToDirective reads a reply as the module does: an admitted player goes to the first pathway.
func convertToDirective(reply *polling.Poll) player.Directive {
	directive := player.Directive{
		IssuedAt: reply.RepliedAt, Ceiling: reply.State.Ceiling, Clock: reply.State.Ceiling.Clock,
		MoveTo: topology.NoPop, MaxKbps: reply.State.MaxKbps, RedirectToPeer: reply.UsePeer,
	}
	if reply.IsAdmitted {
		directive.MoveTo = reply.Pathways.List()[0]
	}
	return directive
}
