//go:build browser

package demo

import (
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/require"
)

// listArrivals returns the time of each session's first served request for which isCounted holds, in order.
func listArrivals(log []Request, isCounted func(Request) bool) (arrivals []time.Time) {
	seen := map[string]bool{}
	for _, request := range log {
		if request.IsServed() && isCounted(request) && !seen[request.Token] {
			seen[request.Token] = true
			arrivals = append(arrivals, request.GetTime())
		}
	}
	return slices.SortedFunc(slices.Values(arrivals), time.Time.Compare)
}

func TestGateHoldsHeadroomWhenTheOtherOriginDies(t *testing.T) {
	t.Parallel()
	const (
		playerCount = 30
		headroom    = 5
		window      = 10 * time.Second
	)
	h := startService(t, []string{"r1"})
	large := h.Origins[0]
	small := h.Origins[1]
	small.SetHeadroom(headroom)
	// An advert covers the windows that start up to 5 s after it.
	time.Sleep(5 * time.Second)
	var specifications []browser.Specification
	for index := range playerCount {
		specifications = append(specifications, browser.Specification{
			Kind: playerKinds[index%len(playerKinds)], Region: "r1", WithoutModule: index/len(playerKinds)%2 == 1, Restarts: true,
		})
	}
	h.startPlayers(specifications)
	h.waitForPlayers(90*time.Second, "plays", func(player int) bool { return h.getStatus(player).PlayedMs > 2000 })

	require.NoError(h.t, large.SetCondition(Stopped))
	stoppedAt := time.Now()
	h.waitForPlayers(180*time.Second, "gets segments from the surviving origin", func(player int) bool {
		return len(h.listSegments(player, stoppedAt)) > 0
	})

	log, err := small.ReadLog()
	require.NoError(h.t, err)
	// An initialization segment needs no headroom. The limit must hold both for first requests and for first segments.
	isNoInit := func(request Request) bool { return !strings.HasPrefix(path.Base(request.Path), "init") }
	arrivals := listArrivals(log, isNoInit)
	segmentArrivals := listArrivals(log, func(request Request) bool { return isNoInit(request) && path.Ext(request.Path) == ".m4s" })
	for name, times := range map[string][]time.Time{"first requests": arrivals, "first segments": segmentArrivals} {
		for index := headroom; index < len(times); index++ {
			if span := times[index].Sub(times[index-headroom]); span < window {
				t.Errorf("%s %d to %d are within %v, expected at least %v", name, index-headroom, index, span, window)
			}
		}
	}
	refusalCount := len(slices.DeleteFunc(log, func(request Request) bool { return request.Status != 0 && request.DurationSeconds < 1 }))
	if len(segmentArrivals) < playerCount || refusalCount == 0 {
		t.Errorf("%d arrivals and %d refusals, expected at least %d and 1", len(segmentArrivals), refusalCount, playerCount)
	}
	t.Logf("%d arrivals in %.1f s; the gate held or refused %d requests", len(arrivals), arrivals[len(arrivals)-1].Sub(arrivals[0]).Seconds(), refusalCount)
}
