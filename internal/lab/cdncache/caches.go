package cdncache

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/client"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/playlists"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

// These are the values of "steer cdn-config".
const (
	cacheLifetime  = time.Second
	requestTimeout = time.Second
	attemptCount   = 2
)

// idleTimeout is the time after a group's last segment on a PoP for which that reloads the group's playlists.
const idleTimeout = 10 * time.Second

var bodyBuffers = sync.Pool{New: func() any { return &bytes.Buffer{} }}

// Statistics is what the caches saw of their requests.
type Statistics struct {
	// Replies holds the round trips of the playlists that arrived after the warm-up, which had ByteCount bytes.
	Replies   client.Histogram `json:"replies_by_ms"`
	ByteCount int64            `json:"byte_count"`
	// Failures has the playlists after the warm-up for which a CDN would have asked the standby. An invalid one has a wrong or changed URL,
	// or too few segments.
	client.Failures
	WarmupFailureCount int `json:"warmup_failure_count"`
}

// Merge adds the statistics of other caches.
func (s *Statistics) Merge(other Statistics) {
	s.Replies.Merge(other.Replies)
	s.ByteCount += other.ByteCount
	s.Failures.Merge(other.Failures)
	s.WarmupFailureCount += other.WarmupFailureCount
}

// Print writes nothing for a run without requests.
func (s *Statistics) Print(output io.Writer) {
	if count := s.Replies.CountSamples(); count > 0 || s.FailureCount+s.WarmupFailureCount > 0 {
		fmt.Fprintf(output, "%-18s%d with %d MB, of %d ms at the median, %d at p99; %d failures, %d in the warm-up, %d invalid\n", "shared playlists",
			count, s.ByteCount/1e6, s.Replies.FindQuantileMs(0.5), s.Replies.FindQuantileMs(0.99), s.FailureCount, s.WarmupFailureCount, s.InvalidCount)
	}
}

// Caches are those of some PoPs. They have no standby. The methods are safe for concurrent use.
type Caches struct {
	*stream
	ctx       context.Context
	decisions *Decisions
	// clients is indexed by provider.
	clients   []*http.Client
	warmupEnd time.Time

	mutex      sync.Mutex
	neededAt   map[plant.PlaylistRequest]time.Time
	statistics Statistics
}

// NewCaches returns the caches of pops, whose requests end with ctx. origin is scenario time 0.
func NewCaches(ctx context.Context, s *scenario.Scenario, origin time.Time, edges Edges, pops []topology.PopID) (c *Caches, err error) {
	c = &Caches{stream: newStream(s), ctx: ctx, warmupEnd: origin.Add(s.Warmup), neededAt: map[plant.PlaylistRequest]time.Time{}}
	for _, provider := range edges.Topology.Deployment.Providers {
		providerClient, err := pki.NewHTTPClient(edges.SecretsDirectory, pki.NewProviderCredential(provider.Name))
		if err != nil {
			return nil, err
		}
		c.clients = append(c.clients, providerClient)
	}
	var regions []topology.RegionID
	for id, region := range edges.Topology.Regions {
		if slices.ContainsFunc(region.Pops, func(pop topology.PopID) bool { return slices.Contains(pops, pop) }) {
			regions = append(regions, topology.RegionID(id))
		}
	}
	c.decisions, err = FollowDecisions(ctx, edges, regions)
	return c, err
}

// RecordDemand says that players have just needed the playlists of requests. Some player of a group is taken to use each variant.
func (c *Caches) RecordDemand(requests []plant.PlaylistRequest) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, key := range requests {
		if c.neededAt[key].IsZero() {
			for rung := range c.names {
				record := &playlistRecord{rung: rung}
				go repeatUntilDone(c.ctx, cacheLifetime, func() {
					if c.isNeeded(key) {
						c.reloadPlaylist(key, record)
					}
				})
			}
		}
		c.neededAt[key] = time.Now()
	}
}

func (c *Caches) isNeeded(key plant.PlaylistRequest) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.neededAt[key]) < idleTimeout
}

// GetStatistics returns those of all requests so far.
func (c *Caches) GetStatistics() (statistics Statistics) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	statistics.Merge(c.statistics)
	return statistics
}

func (c *Caches) reloadPlaylist(key plant.PlaylistRequest, record *playlistRecord) {
	t, requestedAt := c.decisions.Topology, time.Now()
	path := playlists.PathPrefix + t.Pops[key.Pop].Name + "/" + key.Group.Format(t) + formatPlaylistPath(c.names[record.rung])
	body := bodyBuffers.Get().(*bytes.Buffer)
	defer bodyBuffers.Put(body)
	edges := t.Regions[t.Shards[key.Group.Shard].Region].Edges
	var failure, violation error
	for attempt, first, mayRetry := 0, rand.N(len(edges)), true; attempt < min(attemptCount, len(edges)) && mayRetry; attempt++ {
		mayRetry, failure = c.downloadPlaylist(c.clients[t.Pops[key.Pop].Provider], c.decisions.buildBaseURL(edges[(first+attempt)%len(edges)])+path, body)
	}
	latency := time.Since(requestedAt)
	if failure == nil {
		schedule := c.decisions.getSchedule(key.Group.Shard, key.Pop)
		violation = errors.Join(c.checkReply(record, body.Bytes(), requestedAt), c.checkCeilings(record, func(end time.Time) (kbps int64, isKnown bool) {
			return int64(key.Group.SelectKbps(t, 0, schedule.Find(clock.FromTime(end)))), clock.FromTime(end) < schedule.CompleteUntil
		}))
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if violation != nil {
		c.statistics.RecordInvalidReply(fmt.Errorf("shared playlist %s: %w", path, violation))
	}
	switch isWarmup := requestedAt.Before(c.warmupEnd); {
	case c.ctx.Err() != nil:
	case failure != nil && isWarmup:
		c.statistics.WarmupFailureCount++
	case failure != nil:
		c.statistics.RecordFailure(failure)
	case !isWarmup:
		c.statistics.Replies.Record(latency)
		c.statistics.ByteCount += int64(body.Len())
	}
}

// downloadPlaylist replaces the content of body. mayRetry means that nginx would ask another edge.
func (c *Caches) downloadPlaylist(sender *http.Client, url string, body *bytes.Buffer) (mayRetry bool, err error) {
	ctx, cancel := context.WithTimeout(c.ctx, requestTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return false, err
	}
	response, err := sender.Do(request)
	if err != nil {
		return true, err
	}
	defer response.Body.Close()
	body.Reset()
	if _, err = body.ReadFrom(response.Body); err != nil || response.StatusCode == http.StatusOK {
		return err != nil, err
	}
	mayRetry = response.StatusCode == http.StatusBadGateway || response.StatusCode == http.StatusServiceUnavailable
	return mayRetry, fmt.Errorf("%s has the status %d and the body %.200q", request.URL.Path, response.StatusCode, body)
}
