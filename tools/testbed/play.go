package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/demo"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

const (
	webDirectory = "web"
	region       = "r01"
	// streamLead is the age of the stream at the scenario's time 0, so that every run has the same segment sizes in its events.
	streamLead = 30 * time.Second
)

// testbed is a running service with its links and players.
type testbed struct {
	scenario *scenario.Scenario
	options  demo.Options
	service  *demo.Service
	// links is parallel to service.Origins, and players to specifications.
	links          []link
	specifications []browser.Specification
	players        []*browser.Player
}

// playScenario plays s with real players. It must run in a new network namespace.
func playScenario(ctx context.Context, s *scenario.Scenario, binary, directory string, isSteered bool) (*result, error) {
	if err := setUpLoopback(); err != nil {
		return nil, err
	}
	log, err := os.Create(filepath.Join(directory, "testbed.log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	t := &testbed{scenario: s, specifications: listPlayers(s, isSteered), options: demo.Options{
		Binary: binary, Directory: directory, Regions: []string{region}, IsUnsteered: !isSteered,
		CapacityKbps: int64(s.Topology.Providers[0].CapacityRatio * float64(s.Audience.PeakViewers*s.Topology.ReferenceKbps)),
		Stream:       demo.Stream{Picture: demo.Picture{Height: 96, FramesPerSecond: 10}, LadderKbps: s.LadderKbps, IsVariableBitrate: true},
		Logger:       slog.New(slog.NewTextHandler(log, nil)),
	}}
	for _, provider := range s.Topology.Providers {
		t.options.Providers = append(t.options.Providers, provider.Name)
	}
	start := time.Now().Add(streamLead)
	t.service, err = demo.Start(ctx, t.options)
	if err != nil {
		return nil, err
	}
	defer t.service.Close()
	for index, origin := range t.service.Origins {
		added, err := addLink(index+1, origin.BaseURL, t.options.CapacityKbps)
		if err != nil {
			return nil, err
		}
		t.links = append(t.links, added)
	}
	site, err := t.service.NewSite(filepath.Join(webDirectory, "node_modules"))
	if err != nil {
		return nil, err
	}
	server := httptest.NewServer(browser.AddPlayerPage(site, webDirectory))
	defer server.Close()
	chromium, err := browser.Start(log)
	if err != nil {
		return nil, err
	}
	defer chromium.Close()
	for _, specification := range t.specifications {
		player, err := chromium.StartPlayer(server.URL, specification)
		if err != nil {
			return nil, err
		}
		t.players = append(t.players, player)
	}
	return t.measure(ctx, start)
}

// listPlayers returns the scenario's shares of players with and without the module, of each kind in turn. Without steer,
// all have web/failover.js in place of the module.
func listPlayers(s *scenario.Scenario, isSteered bool) (specifications []browser.Specification) {
	moduleCount := int(math.Round(s.Conditions.PlayerShares.Module * float64(s.Audience.PeakViewers)))
	stockKinds := append(slices.Clone(browser.ModuleKinds), "video.js")
	for index := range s.Audience.PeakViewers {
		kinds := browser.ModuleKinds
		if index >= moduleCount {
			kinds = stockKinds
		}
		specifications = append(specifications, browser.Specification{
			Kind: kinds[index%len(kinds)], Region: region, WithoutModule: index >= moduleCount || !isSteered, Restarts: true,
		})
	}
	return specifications
}

// rateChange sets the links of the PoPs that match a pattern to a share of their capacity.
type rateChange struct {
	at     time.Duration
	pops   string
	factor float64
}

func listRateChanges(events []scenario.Event) (changes []rateChange) {
	for _, event := range events {
		factor := 0.0
		if event.Type == scenario.EventPopCapacity {
			factor = *event.Factor
		}
		changes = append(changes, rateChange{event.At, event.Pops, factor}, rateChange{event.At + event.For, event.Pops, 1})
	}
	slices.SortFunc(changes, func(a, b rateChange) int { return cmp.Compare(a.at, b.at) })
	return changes
}

// measure plays the scenario's events, and returns what the players did after the warm-up.
func (t *testbed) measure(ctx context.Context, start time.Time) (*result, error) {
	waitUntil := func(at time.Duration) {
		select {
		case <-ctx.Done():
		case <-time.After(time.Until(start.Add(at))):
		}
	}
	waitUntil(t.scenario.Warmup)
	before, err := t.listStatuses()
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(before, func(status browser.Status) bool { return status.PlayedMs == 0 }); index >= 0 {
		return nil, fmt.Errorf("%v has not started after the warm-up: %v", t.specifications[index], before[index])
	}
	for _, change := range listRateChanges(t.scenario.Events) {
		waitUntil(change.at)
		t.options.Logger.Info("changing links", "pops", change.pops, "factor", change.factor)
		for index, origin := range t.service.Origins {
			if isMatch, _ := path.Match(change.pops, origin.Name); !isMatch {
				continue
			}
			if err := t.links[index].setRate(int64(change.factor * float64(t.options.CapacityKbps))); err != nil {
				return nil, err
			}
		}
	}
	waitUntil(t.scenario.Duration)
	after, err := t.listStatuses()
	if err != nil {
		return nil, err
	}
	return t.summarize(before, after), cmp.Or(ctx.Err(), browser.SaveFetches(t.options.Directory, t.players))
}

func (t *testbed) listStatuses() (statuses []browser.Status, err error) {
	for _, player := range t.players {
		status, err := player.GetStatus()
		if err != nil {
			return nil, err
		}
		statuses = append(statuses, status)
	}
	return statuses, nil
}

// summarize takes the bitrate from the decoded pictures, since a gate can serve another rendition than was requested.
func (t *testbed) summarize(before, after []browser.Status) *result {
	r := &result{StalledSecondsByPlayer: map[string]float64{}}
	var playedMs, stalledMs, playedBits int64
	for index, specification := range t.specifications {
		playerStalledMs := after[index].StalledMs - before[index].StalledMs
		stalledMs += playerStalledMs
		playedMs += after[index].PlayedMs - before[index].PlayedMs
		r.StalledSecondsByPlayer[specification.String()] += float64(playerStalledMs) / 1000
		r.FatalErrors = append(r.FatalErrors, after[index].FatalErrors...)
		for rung, kbps := range t.scenario.LadderKbps {
			_, height := t.options.Stream.GetSize(rung)
			playedBits += int64(kbps) * (after[index].PlayedMsByHeight[height] - before[index].PlayedMsByHeight[height])
		}
	}
	r.StallRatio = float64(stalledMs) / float64(playedMs+stalledMs)
	r.MeanBitrateKbps = float64(playedBits) / float64(playedMs)
	return r
}
