package httpapi

import (
	"net/http"
	"testing"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/gate"
)

func TestEachTabOfATokenGetsItsOwnSessionAndEveryPollDecided(t *testing.T) {
	for _, tabCount := range []int{1, 2, 3, 6} {
		first := newFixture(t).join()
		tabs := make([]viewer, tabCount)
		for index := range tabs {
			tabs[index] = *first
		}
		for range 30 {
			first.edge.reports = nil
			*first.now += interval
			for index := range tabs {
				*first.now += 10
				tabs[index].pollNow("_HLS_pathway=cdn-a")
			}
		}
		keys := map[uint64]bool{}
		for _, report := range first.edge.reports {
			keys[report.Session] = true
		}
		expectEqual(t, "number of sessions in the last round", len(keys), tabCount)
		expectEqual(t, "number of sessions ever opened", len(first.edge.sessions), tabCount)
	}
}

func TestGateAndModuleAreToldToStopATabWithoutASeat(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	state := v.getGrant("cdn-b", "").State
	// The first tab polls on, and the core gives no grant.
	v.edge.ceilingKbps = 0
	renewAfter := func(pollCount int) gate.Grant {
		for range pollCount {
			v.poll("_HLS_pathway=cdn-a")
		}
		grant := v.getGrant("cdn-b", "renew=playing&state="+state)
		state = grant.State
		return grant
	}
	const flags = gate.AwaitsPayment | gate.AwaitsSeat
	expectEqual(t, "flags at the fork", renewAfter(15).Flags&flags, gate.AwaitsPayment)
	refusal := renewAfter(2)
	expectEqual(t, "flags after a poll of the first tab", refusal.Flags&flags, flags)
	expectEqual(t, "end of the refusal", refusal.Steps[2].UntilMs, int64(polling.RenewedLifetime))
	v.edge.ceilingKbps = 200
	expectEqual(t, "flags with a seat", renewAfter(2).Flags&flags, 0)

	first := newFixture(t).startPlaying(popA)
	second := *first
	second.reloadURI = SteerPath + "?token=" + first.token
	first.edge.ceilingKbps = 0
	var stopCount int
	for range 10 {
		for _, tab := range []*viewer{first, &second} {
			*first.now += interval / 2
			reply := decodeResponse[map[string]any](t, tab.send(http.MethodGet, tab.reloadURI+"&module=1", ""), http.StatusOK)
			tab.reloadURI = reply["RELOAD-URI"].(string)
			if reply["X-AWAITS-SEAT"] == true {
				stopCount++
			}
		}
	}
	if stopCount == 0 || stopCount >= 10 {
		t.Errorf("%d of 20 replies have X-AWAITS-SEAT, expected the later ones of one tab", stopCount)
	}
}

func TestSocketLearnsOfAForkWithoutAGrant(t *testing.T) {
	v := newFixture(t).join()
	address := v.startPublicServer(1024)
	first, second := v.dialSocket(address), v.dialSocket(address)
	first.exchange(interval, "1 0 0 cdn-a bl=3000")
	second.exchange(10, "1 0 0 cdn-a bl=3000")
	first.exchange(10, "2 1 0 cdn-a bl=3000")
	second.exchange(10, "2 1 0 cdn-a bl=3000")
	first.exchange(10, "3 2 0 cdn-a bl=3000")
	v.edge.ceilingKbps = 0
	directive, report := second.exchange(10, "3 2 0 cdn-a bl=3000")
	expectEqual(t, "report of the directive", directive.Report, 3)
	expectEqual(t, "IsNewTab", report.IsNewTab, true)
}
