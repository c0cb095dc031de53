package edge

import (
	"testing"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestFullEdgeGivesWayOnlyWhileAPeerHasRoom(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	v := f.join(player.Module)
	for _, isFull := range [][2]bool{{true, false}, {true, true}, {false, true}, {false, false}} {
		f.edges[0].SetCapacity(isFull[0], false)
		f.edges[1].SetCapacity(isFull[1], false)
		v.play(0, 2)
		for index, e := range f.edges {
			expected := isFull[index] && !isFull[1-index]
			if reason := f.getUnreadyReason(index); (reason != "") != expected || e.ShouldRedirect(f.now) != expected {
				t.Errorf("with the fullness %v, edge %d has the unready reason %q, expected one: %t", isFull, index, reason, expected)
			}
		}
		polls := []polling.Poll{v.buildPoll()}
		if f.edges[0].HandlePolls(f.now, polls); polls[0].UsePeer {
			t.Errorf("with the fullness %v, a playing session is sent away", isFull)
		}
	}
}

func TestFullEdgeStaysReadyBesideAWorsePeerWithRoom(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	e := f.edges[0]
	e.SetCapacity(true, false)
	own, pops := health{true, true, true}, e.tokens.listGrantedPops(f.now)
	for description, edit := range map[string]func(*message.EdgeHealth){
		"is as healthy":  func(*message.EdgeHealth) {},
		"has no batches": func(report *message.EdgeHealth) { report.HasBatches = false },
		"has fewer PoPs": func(report *message.EdgeHealth) { report.GrantedPops = pops[1:] },
		"is starting":    func(report *message.EdgeHealth) { report.IsStarting = true },
		"is draining":    func(report *message.EdgeHealth) { report.IsDraining = true },
	} {
		report := &message.EdgeHealth{HasTokens: true, HasBatches: true, HasCredit: true, GrantedPops: pops}
		edit(report)
		e.Receive(f.now, "edge-2", report)
		hasPeerWithRoom := func(now clock.Millis) bool {
			e.peers.updateSiblings(now)
			e.updateReadiness(now, own, pops)
			return !e.LacksPeerWithRoom()
		}
		if hasPeer := hasPeerWithRoom(f.now); hasPeer != (description == "is as healthy") {
			t.Errorf("hasPeerWithRoom is %t for a peer that %s", hasPeer, description)
		}
		if hasPeerWithRoom(f.now + cutOffTimeout + clock.Second) {
			t.Errorf("hasPeerWithRoom is true for a silent peer that %s", description)
		}
	}
}

func TestUnreadyPeerHasNoRoom(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	f.edges[0].SetCapacity(true, false)
	for _, isPeerUnready := range []bool{false, true} {
		f.edges[1].SetCapacity(false, isPeerUnready)
		f.advance(3 * clock.Second)
		if peers := f.edges[0].ListPeersWithRoom(f.now); (len(peers) == 0) != isPeerUnready || (f.getUnreadyReason(0) == "") != isPeerUnready {
			t.Errorf("while the peer is unready: %t, the peers with room are %v, and the unready reason is %q", isPeerUnready, peers, f.getUnreadyReason(0))
		}
	}
}
