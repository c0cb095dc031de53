package direct

import (
	"slices"
	"strconv"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/protocol/player"
)

// pendingPoll is the poll for whose reply a link waits.
type pendingPoll struct {
	// poll receives the reply, and then onReply is called.
	poll    *polling.Poll
	onReply func(*client.Reply)
	sentAt  time.Time
}

// sendPoll passes a reply to deliver.
func (v *viewer) sendPoll(target *edgeTarget, address plant.ReturnAddress, poll *polling.Poll, deliver func(plant.ReturnAddress, *polling.Poll)) {
	c := v.client
	if l := v.selectLink(target); l != nil {
		l.address = address
		l.poll = pendingPoll{poll: poll, onReply: func(*client.Reply) { c.Enqueue(func() { deliver(address, poll) }) }}
		c.query = c.appendPollQuery(c.query[:0], poll)
		v.startPoll(l, c.query)
	}
}

// pollAsModule sends the report of a module that has no WebSocket. After a reply, the module opens one, for which a browser
// needs another connection.
func (v *viewer) pollAsModule(l *link, address plant.ReturnAddress, report *player.Report) {
	message := v.client.convertReport(report)
	poll := &polling.Poll{}
	l.address = address
	l.poll = pendingPoll{poll: poll, onReply: func(reply *client.Reply) {
		v.closeLink()
		v.polled = receivedDirective{issuedAt: poll.RepliedAt, state: reply.State}
		v.client.Enqueue(func() { address.SendDirective(convertToDirective(poll), 0) })
	}}
	v.startPoll(l, appendModuleParameters([]byte(v.formatCredential()+"&_HLS_pathway="+message.Pathway), message.ElapsedMs, message.CMCD))
}

// startPoll connects first if l is new.
func (v *viewer) startPoll(l *link, query []byte) {
	deadline := v.sentAt.Add(requestTimeout)
	if l.connection != nil || l.idleErr != nil {
		v.writePoll(l, query, deadline, l.idleErr)
		return
	}
	ownedQuery := slices.Clone(query)
	v.dial(l, "", deadline, func(err error) { v.writePoll(l, ownedQuery, deadline, err) })
}

// writePoll fails the poll at once if err is not nil.
func (v *viewer) writePoll(l *link, query []byte, deadline time.Time, err error) {
	if err == nil {
		l.isBusy = true
		l.poll.sentAt = time.Now()
		v.client.setDeadline(l, deadline)
		err = l.connection.SendPoll(query)
	}
	if err != nil {
		v.failLink(l, err)
	}
}

func (v *viewer) readResponse(l *link) error {
	c := v.client
	if err := l.connection.ReadResponse(&c.reply); err != nil {
		return err
	}
	if !l.isBusy {
		return newReplyError("session %016x has received a response without a request", v.session)
	}
	now := time.Now()
	c.progress.Replies.Record(now.Sub(l.poll.sentAt))
	if err := c.convertReply(l.edge, v.session, &c.reply, 0, l.poll.poll); err != nil {
		return err
	}
	l.isBusy = false
	c.clearDeadline(l)
	v.endOutage(now)
	l.poll.onReply(&c.reply)
	return nil
}

// hasCrossedPoll reports whether the simulated module made report while the reply to its poll was on the way. A real one
// waits for that reply. If report echoes the reply, its state becomes that of the next connection.
func (v *viewer) hasCrossedPoll(report *player.Report) bool {
	if v.polled.issuedAt == 0 {
		return false
	}
	if report.HeldIssuedAt == v.polled.issuedAt {
		v.state = v.polled.state
		v.opensSocket = true
	} else if time.Since(v.answeredAt) < player.ReplyTimeout.Duration() {
		return true
	}
	v.polled = receivedDirective{}
	return false
}

func appendModuleParameters(query []byte, elapsedMs int64, cmcd []byte) []byte {
	query = strconv.AppendInt(append(query, "&module=1&elapsed="...), elapsedMs, 10)
	return appendEscapedCMCD(append(query, "&CMCD="...), cmcd)
}

// appendEscapedCMCD percent-encodes the punctuation of client.AppendCMCD.
func appendEscapedCMCD(text, cmcd []byte) []byte {
	const hexDigits = "0123456789ABCDEF"
	for _, character := range cmcd {
		if character <= ',' {
			text = append(text, '%', hexDigits[character>>4], hexDigits[character&15])
		} else {
			text = append(text, character)
		}
	}
	return text
}

func (c *Client) appendPollQuery(query []byte, poll *polling.Poll) []byte {
	query = c.reloads.AppendSigned(append(query, "state="...), &poll.State)
	if poll.Pathway != topology.NoPop {
		query = append(append(query, "&_HLS_pathway="...), c.Topology.Pops[poll.Pathway].Name...)
	}
	measurement := poll.Measurement
	if measurement.At != 0 {
		// A poll cannot date a measurement that a telemetry_loss event has delayed.
		measurement = polling.Measurement{}
	} else if poll.EstimateKbps > 0 {
		query = strconv.AppendUint(append(query, "&_HLS_throughput="...), 1000*uint64(poll.EstimateKbps), 10)
	}
	if poll.State.Kind == player.Module {
		measurement.Flags |= poll.Flags
		query = appendModuleParameters(query, int64(poll.ElapsedMs), client.AppendCMCD(nil, &measurement))
	}
	return query
}
