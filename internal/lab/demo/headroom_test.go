//go:build browser

package demo

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/require"
)

// listArrivals returns the time of each session's first served request, in order.
func listArrivals(log []Request) (arrivals []time.Time) {
	seen := map[string]bool{}
	for _, request := range log {
		if request.IsServed() && !seen[request.Token] {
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
	arrivals := listArrivals(log)
	for index := headroom; index < len(arrivals); index++ {
		if span := arrivals[index].Sub(arrivals[index-headroom]); span < window {
			t.Errorf("arrivals %d to %d are within %v, expected at least %v", index-headroom, index, span, window)
		}
	}
	refusalCount := len(slices.DeleteFunc(log, func(request Request) bool { return request.Status != 0 && request.DurationSeconds < 1 }))
	if len(arrivals) < playerCount || refusalCount == 0 {
		t.Errorf("%d arrivals and %d refusals, expected at least %d and 1", len(arrivals), refusalCount, playerCount)
	}
	t.Logf("%d arrivals in %.1f s; the gate held or refused %d requests", len(arrivals), arrivals[len(arrivals)-1].Sub(arrivals[0]).Seconds(), refusalCount)
}
