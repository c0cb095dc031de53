package direct

import (
	"fmt"
	"net/url"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/protocol/player"
)

// sendPoll returns once the poll has an outcome. It passes a reply to deliver.
func (v *viewer) sendPoll(target *edgeTarget, address plant.ReturnAddress, poll *polling.Poll, deliver func(plant.ReturnAddress, *polling.Poll)) {
	v.mutex.Lock()
	l := v.selectLink(target)
	if l != nil {
		l.isBusy = true
	}
	v.mutex.Unlock()
	if l == nil {
		return
	}
	if _, err := v.exchangePoll(l, v.client.formatPollQuery(poll), poll); err != nil {
		v.failLink(l, address, err)
		return
	}
	v.client.Enqueue(func() { deliver(address, poll) })
	v.mutex.Lock()
	defer v.mutex.Unlock()
	l.isBusy = false
	v.endOutage(time.Now())
}

// pollAsModule sends the report of a module that has no WebSocket. After a reply, the module opens one, for which a browser
// needs another connection.
func (v *viewer) pollAsModule(l *link, address plant.ReturnAddress, report *player.Report, query string) {
	message := v.client.convertReport(report)
	var poll polling.Poll
	reply, err := v.exchangePoll(l, query+"&_HLS_pathway="+message.Pathway+formatModuleParameters(message.ElapsedMs, message.CMCD), &poll)
	if err != nil {
		v.failLink(l, address, err)
		return
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.link != l {
		return
	}
	v.closeLink()
	v.endOutage(time.Now())
	v.polled = receivedDirective{issuedAt: poll.RepliedAt, state: "state=" + reply.State}
	v.client.Enqueue(func() { address.SendDirective(convertToDirective(&poll), 0) })
}

// hasCrossedPoll reports whether the simulated module made report while the reply to its poll was on the way. A real one
// waits for that reply. If report echoes the reply, its state becomes that of the next connection. v.mutex is held.
func (v *viewer) hasCrossedPoll(report *player.Report) bool {
	if v.polled.issuedAt == 0 {
		return false
	}
	if report.HeldIssuedAt == v.polled.issuedAt {
		v.query = v.polled.state
		v.opensSocket = true
	} else if time.Since(v.answeredAt) < player.ReplyTimeout.Duration() {
		return true
	}
	v.polled = receivedDirective{}
	return false
}

func formatModuleParameters(elapsedMs int64, cmcd []byte) string {
	return fmt.Sprintf("&module=1&elapsed=%d&CMCD=%s", elapsedMs, url.PathEscape(string(cmcd)))
}

// exchangePoll also stores the reply in poll.
func (v *viewer) exchangePoll(l *link, query string, poll *polling.Poll) (*client.Reply, error) {
	deadline := time.Now().Add(requestTimeout)
	if l.connection == nil {
		if err := v.dial(l, deadline); err != nil {
			return nil, err
		}
	}
	sentAt := time.Now()
	reply, err := l.connection.Poll(query, deadline)
	if err != nil {
		return nil, err
	}
	latency := time.Since(sentAt)
	v.client.updateStatistics(func(s *Statistics) { s.Replies.Record(latency) })
	return reply, v.client.convertReply(l.edge, v.session, reply, 0, poll)
}

func (c *Client) formatPollQuery(poll *polling.Poll) string {
	query := c.reloads.AppendSigned(append(make([]byte, 0, 256), "state="...), &poll.State)
	if poll.Pathway != topology.NoPop {
		query = append(query, "&_HLS_pathway="+c.Topology.Pops[poll.Pathway].Name...)
	}
	measurement := poll.Measurement
	if measurement.At != 0 {
		// A poll cannot date a measurement that a telemetry_loss event has delayed.
		measurement = polling.Measurement{}
	} else if poll.EstimateKbps > 0 {
		query = fmt.Appendf(query, "&_HLS_throughput=%d000", poll.EstimateKbps)
	}
	if poll.State.Kind == player.Module {
		measurement.Flags |= poll.Flags
		query = append(query, formatModuleParameters(int64(poll.ElapsedMs), client.FormatCMCD(&measurement))...)
	}
	return string(query)
}
