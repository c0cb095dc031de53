package admin

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"kiwara.example/steer/internal/admin/export"
	"kiwara.example/steer/internal/admin/minutes"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// GetEvent returns the record of the minutes that overlap the range from from to until, of which the zero time means no limit. The
// event fetches its minutes on demand, from any ledger, until ctx is done.
func (c *Client) GetEvent(ctx context.Context, from, until time.Time) (*export.Event, error) {
	event := &export.Event{From: minutes.Truncate(clock.FromTime(from)), Until: math.MaxInt64}
	if !until.IsZero() {
		if !until.After(from) {
			return nil, fmt.Errorf("until %s is not after from %s", formatTime(until), formatTime(from))
		}
		event.Until = clock.FromTime(until)
	}
	catalog, err := fetchMinuteCatalog(ctx, c.ledgers, pathMinutes)
	if err != nil {
		return nil, err
	}
	event.Summaries = catalog.summaries
	event.ReadMinute = func(summary *message.MinuteSummary) (minutes.Minute, error) { return catalog.fetchMinute(ctx, summary) }
	spend, err := c.GetSpend(ctx, SpendQuery{})
	if err != nil {
		return nil, err
	}
	cluster, err := c.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	event.Now = clock.FromTime(cluster.Time)
	if event.Comparisons = cluster.EarlierComparisons; cluster.Comparison != nil {
		event.Comparisons = slices.Insert(event.Comparisons, 0, *cluster.Comparison)
	}
	versions, err := c.GetHistory(ctx)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(versions, func(version Version) bool { return version.Version == 1 }); index >= 0 {
		event.StartedAt = clock.FromTime(versions[index].ChangedAt)
	}
	// The settings come last, so that they have every name that the others refer to.
	version, err := c.GetSettings(ctx, 0)
	if err != nil {
		return nil, err
	}
	deployment, err := config.Parse(fmt.Sprintf("settings version %d", version.Version), []byte(version.YAML))
	if err != nil {
		return nil, err
	}
	event.Topology = topology.New(deployment)
	for _, row := range spend {
		provider := slices.IndexFunc(deployment.Providers, func(provider config.Provider) bool { return provider.Name == row.Provider })
		if provider < 0 {
			return nil, fmt.Errorf("settings version %d lacks the provider %q, which has spend", version.Version, row.Provider)
		}
		start, end := clock.FromTime(row.WindowStart), clock.FromTime(row.WindowEnd)
		if end > event.From && minutes.Truncate(start) < event.Until {
			amount := export.Amount{ByteCount: row.ByteCount, Cost: money.FromDollars(row.Dollars)}
			event.Spend = append(event.Spend, export.Spend{From: start, Until: end, Provider: provider, Amount: amount})
		}
	}
	return event, nil
}
