package discovery

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestEdgesFollowTheLookupsAndOutlastTheirFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var answer atomic.Pointer[[]string]
		pools := Pools{Addresses: []string{"edges.test:443"}, LookUpHost: func(context.Context, string) ([]string, error) {
			if addresses := answer.Load(); addresses != nil {
				return *addresses, nil
			}
			return nil, errors.New("the name server is down")
		}}
		var edges Edges[string]
		var startCount atomic.Int64
		go edges.Watch(t.Context(), pools, slog.New(slog.DiscardHandler), func(baseURL string) *string { return &baseURL }, func(ctx context.Context, _ *string) {
			startCount.Add(1)
			<-ctx.Done()
		})
		for _, step := range []struct {
			answer   *[]string
			expected []string
		}{
			{&[]string{"192.0.2.1", "2001:db8::1"}, []string{"https://192.0.2.1:443", "https://[2001:db8::1]:443"}},
			{nil, []string{"https://192.0.2.1:443", "https://[2001:db8::1]:443"}},
			{&[]string{"192.0.2.2", "192.0.2.1"}, []string{"https://192.0.2.1:443", "https://192.0.2.2:443"}},
		} {
			answer.Store(step.answer)
			time.Sleep(lookupInterval + time.Second)
			synctest.Wait()
			var actual []string
			for _, baseURL := range edges.List() {
				actual = append(actual, *baseURL)
			}
			if slices.Sort(actual); !slices.Equal(actual, step.expected) {
				t.Errorf("the edges are %v, expected %v", actual, step.expected)
			}
		}
		if count := startCount.Load(); count != 3 {
			t.Errorf("%d edges were started, expected 3", count)
		}
	})
}
