// Package discovery finds the edges of pools by DNS, for the processes at a PoP that need a connection to each.
package discovery

import (
	"context"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"kiwara.example/steer/internal/runtime/pki"
)

// lookupInterval is the period of a pool's lookups, and their timeout.
const lookupInterval = 2 * time.Second

// Pools says how to find and call the edges of some pools. The zero value has none.
type Pools struct {
	// Addresses are host:port. Each host has an IP address for each edge of a pool.
	Addresses []string
	// Client verifies a name that the edges' certificates have, since those have no IP address.
	Client *http.Client
	// LookUpHost is net.Resolver.LookupHost.
	LookUpHost func(ctx context.Context, host string) ([]string, error)
}

// Edges holds a T for each edge that Watch has found. It is safe for concurrent use.
type Edges[T any] struct {
	mutex   sync.Mutex
	current map[*T]struct{}
}

// List returns the current edges, in no order.
func (e *Edges[T]) List() []*T {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return slices.Collect(maps.Keys(e.current))
}

// Watch calls create for each new edge of pools, and then run with a context that ends when the edge is no longer listed. A
// failed lookup changes nothing. Watch returns once ctx is done and every run has returned.
func (e *Edges[T]) Watch(ctx context.Context, pools Pools, logger *slog.Logger, create func(baseURL string) *T, run func(context.Context, *T)) {
	var running sync.WaitGroup
	defer running.Wait()
	for _, address := range pools.Addresses {
		running.Go(func() {
			watchPool(ctx, pools, address, logger, func(ctx context.Context, baseURL string) {
				edge := create(baseURL)
				e.setListed(edge, true)
				running.Go(func() {
					defer e.setListed(edge, false)
					run(ctx, edge)
				})
			})
		})
	}
}

func (e *Edges[T]) setListed(edge *T, isListed bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.current == nil {
		e.current = map[*T]struct{}{}
	}
	if isListed {
		e.current[edge] = struct{}{}
	} else {
		delete(e.current, edge)
	}
}

func watchPool(ctx context.Context, pools Pools, address string, logger *slog.Logger, start func(ctx context.Context, baseURL string)) {
	cancelByURL := map[string]context.CancelFunc{}
	for wasFailing, ticks := false, time.Tick(lookupInterval); ; {
		baseURLs, err := pools.lookUp(ctx, address)
		if err != nil && !wasFailing && ctx.Err() == nil {
			logger.Warn("the lookup of a pool failed, so its last known edges stay in use", "pool", address, "error", err)
		}
		wasFailing = err != nil
		for baseURL, cancel := range cancelByURL {
			if err == nil && !slices.Contains(baseURLs, baseURL) {
				cancel()
				delete(cancelByURL, baseURL)
			}
		}
		for _, baseURL := range baseURLs {
			if cancelByURL[baseURL] == nil {
				edgeContext, cancel := context.WithCancel(ctx)
				cancelByURL[baseURL] = cancel
				start(edgeContext, baseURL)
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
	}
}

func (p Pools) lookUp(ctx context.Context, address string) (baseURLs []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, lookupInterval)
	defer cancel()
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	addresses, err := p.LookUpHost(ctx, host)
	for _, found := range addresses {
		baseURLs = append(baseURLs, pki.BuildBaseURL(net.JoinHostPort(found, port)))
	}
	return baseURLs, err
}
