package polling

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// overheadCore has one PoP without a gate, and authorizes each overhead of at most availableKbps.
type overheadCore struct {
	Core
	reloadKbps    int
	availableKbps uint16
	isUnconfirmed bool
}

func (c *overheadCore) GetTopology() *topology.Topology {
	channel := topology.Channel{Ladder: topology.Ladder{300, 3000}, Renditions: []topology.Rendition{{BucketKbps: 300}, {BucketKbps: 3000}}}
	channel.Encoding.ReloadKbps = c.reloadKbps
	return &topology.Topology{Pops: []topology.Pop{{Price: 1}}, Channels: []topology.Channel{channel}}
}

func (c *overheadCore) IsBudgetConfirmed(clock.Millis) bool { return !c.isUnconfirmed }

func (c *overheadCore) AuthorizeOverhead(now clock.Millis, _ topology.ChannelID, _ topology.PopID, kbps uint16) clock.Millis {
	if kbps > c.availableKbps {
		return 0
	}
	return now + 40*clock.Second
}

// requestOverhead returns the rate that a module at the lowest rung gets for reportedKbps, at the time of 1 min.
func (c *overheadCore) requestOverhead(reportedKbps uint32, paid overheadGrant) uint16 {
	p := Poll{OverheadKbps: reportedKbps, Reply: Reply{IsAdmitted: true, TTL: 2 * clock.Second}}
	p.State.Kind = player.Module
	(&Handler{core: c}).renewOverhead(clock.Minute, &p, &paid)
	return p.PaidOverheadKbps
}

func TestOverheadFollowsTheAvailableRate(t *testing.T) {
	held := overheadGrant{until: clock.Minute + 5*clock.Second, price: 1, kbps: 150}
	for name, c := range map[string]struct {
		core         overheadCore
		paid         overheadGrant
		expectedKbps uint16
	}{
		"with the margin":          {overheadCore{availableKbps: 1000}, held, 300},
		"without the margin":       {overheadCore{availableKbps: 250}, held, 200},
		"half of the rate":         {overheadCore{availableKbps: 120}, overheadGrant{}, 100},
		"below the held rate":      {overheadCore{availableKbps: 120}, held, 150},
		"partly paid by the floor": {overheadCore{availableKbps: 1000, reloadKbps: 100}, overheadGrant{}, 150},
		"paid by the floor":        {overheadCore{availableKbps: 1000, reloadKbps: 300}, overheadGrant{}, 0},
		"exhausted cap":            {overheadCore{}, overheadGrant{}, 0},
		"unconfirmed budget":       {overheadCore{availableKbps: 1000, isUnconfirmed: true}, held, 150},
	} {
		if kbps := c.core.requestOverhead(200, c.paid); kbps != c.expectedKbps {
			t.Errorf("%s: %d kbit/s are paid for, expected %d", name, kbps, c.expectedKbps)
		}
	}
}
