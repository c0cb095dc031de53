package edge

import (
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/clock"
)

// channelTotal sums one channel's sessions during a pass of the sweep.
type channelTotal struct {
	audience message.Headcount
	// usedRate is the cost of the sessions' mean billed bitrates.
	usedRate money.Rate
	// unsent is the cost that the ledgers have not been sent, which is below a micro-dollar between passes.
	unsent money.Fractional
}

type channelTotals struct {
	// totals is indexed by ChannelID.
	totals []channelTotal
	// lastPass has the channels that had viewers in the last complete pass, which ended at passedAt.
	lastPass []*message.Headcount
	passedAt clock.Millis
}

func (e *Edge) countChannelSession(s *session) {
	var viewer nodestatus.Session
	e.statistics.describe(s, &viewer)
	t := e.env.Settings.Topology
	if int(viewer.Pop) < len(t.Pops) {
		total := &e.channels.totals[s.channel]
		viewer.AddTo(&total.audience, t, 1)
		total.usedRate += s.charge.ComputeUsedRate(t, viewer.Pop)
	}
}

// finishChannelPass publishes the audience of each channel, and adds its cost since the previous pass.
func (e *Edge) finishChannelPass(now clock.Millis) {
	c := &e.channels
	elapsed := min(now-c.passedAt, 2*clock.Second)
	c.passedAt = now
	c.lastPass = nil
	for id := range c.totals {
		total := &c.totals[id]
		if total.audience.ViewerCount > 0 {
			c.lastPass = append(c.lastPass, sumHeadcounts(uint32(id), &total.audience))
			*total = channelTotal{unsent: total.unsent + total.usedRate.FractionalCostOver(elapsed)}
		}
	}
}

// takeUsage returns each channel's cost since the previous call.
func (c *channelTotals) takeUsage() *message.ChannelUsage {
	usage := &message.ChannelUsage{Micros: make([]int64, len(c.totals))}
	for id := range c.totals {
		usage.Micros[id] = int64(c.totals[id].unsent)
		c.totals[id].unsent -= money.Fractional(usage.Micros[id])
	}
	return usage
}
