//go:build extended

package admin

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/explain"
	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

func decodeJSON[T any](t *testing.T, text string) (value T) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value))
	return value
}

func countViewers(cluster *status.Cluster, provider string) (count int64) {
	for _, pop := range cluster.Pops {
		if pop.Provider == provider {
			count += pop.ViewerCount
		}
	}
	return count
}

func TestEachCommandUnderLoadTakesEffectAndBreaksNoPromise(t *testing.T) {
	o, stop := startLoad(t, "duration: 10m\nwarmup: 1s\ntopology: {regions: 3, isps_per_region: 10}\naudience: {peak_viewers: 20000}")
	waitForAudience := func(cohorts, description string, isExpected func(Breakdown) bool) {
		o.waitForStatus(description, func(*status.Cluster) bool {
			_, reply := o.send("ledger-1", o.readToken(pki.ReadOnly), http.MethodGet, pathAudience+"?cohorts="+cohorts, "")
			breakdown := decodeJSON[Breakdown](t, reply)
			return breakdown.Total.ViewerCount > 0 && isExpected(breakdown)
		})
	}
	before := o.waitForStatus("the first decision", func(*status.Cluster) bool {
		_, err := o.tryCommand("explain", "r01/isp001/tv")
		return err == nil
	})
	impact := decodeJSON[ChangeResult](t, o.run("drain --provider bravo --dry-run --json")).Impact
	if ratio := float64(impact.MovedCount) / float64(countViewers(before, "bravo")); math.Abs(ratio-1) > 0.1 || impact.HighDollarsPerHour <= 0 {
		t.Errorf("the dry run gives %+v for %d viewers", impact, countViewers(before, "bravo"))
	}
	lowCap := fmt.Sprintf("cap %f --next-window --dry-run --json", before.Budget.CapDollars/100)
	if lowered := decodeJSON[ChangeResult](t, o.run(lowCap)).Impact; lowered.LimitedCount == 0 || lowered.LowDollarsPerHour >= 0 {
		t.Errorf("steer %s gives %+v", lowCap, lowered)
	}
	drainedAt := time.Now()
	o.run("drain --provider bravo --reason test")
	o.waitForStatus("bravo is empty", func(c *status.Cluster) bool { return countViewers(c, "bravo") == 0 })
	decision := decodeJSON[explain.Explanation](t, o.run("explain r01/isp001/tv --json")).Decisions[0]
	if slices.ContainsFunc(decision.Paths, func(p explain.Path) bool { return p.Pop[0] == 'b' }) || decision.TelemetryAgeMs > 15000 {
		t.Errorf("the decision during the drain is %+v", decision)
	}
	o.run("explain r01/isp001/tv --at "+drainedAt.Format(time.RFC3339Nano), "bravo-r01-1", "Runner-up", "Capacity prices")
	o.run("undo 2 --reason test")

	o.run("pin r01/isp005/* cobalt-r01-1 --reason test")
	o.run("forbid r02/isp001/* alpha-* --reason test")
	o.run("limit r03/*/* 730 --reason test")
	waitForAudience("r01/isp005/*", "the pin holds", func(b Breakdown) bool { return len(b.Pops) == 1 && b.Pops[0].Name == "cobalt-r01-1" })
	waitForAudience("r02/isp001/*", "the forbid holds", func(b Breakdown) bool {
		return !slices.ContainsFunc(b.Pops, func(pop status.Group) bool { return pop.Name[0] == 'a' })
	})
	waitForAudience("r03/*/*", "the limit holds", func(b Breakdown) bool { return b.Total.MeanBitrateKbps <= 730 })

	o.run("drain alpha-r01-1 --reason test")
	o.waitForStatus("viewers move", func(c *status.Cluster) bool { return c.MovesPerSecond > 50 })
	frozenAt := time.Now()
	o.run("freeze --reason test")
	o.waitForStatus("no viewer moves", func(c *status.Cluster) bool { return c.MovesPerSecond == 0 && c.Freeze.IsFrozen })
	t.Logf("the status showed no move %v after the freeze command began", time.Since(frozenAt))
	o.run("unfreeze --reason test")

	o.run("mode canary 0.2 --reason test")
	o.waitForStatus("the canary is compared", func(c *status.Cluster) bool {
		return c.Comparison != nil && c.Comparison.Unsteered.ViewerHours > 3*c.Comparison.Steered.ViewerHours
	})
	o.run("mode active --reason test")
	o.run("cap 6 --reason test")
	var violation error
	// No edge can recall a grant from a player that it does not reach, so the cap is pending until the last reduced step has ended.
	const maxPendingTime = 150 * time.Second
	deadline := time.Now().Add(maxPendingTime)
	isLowered := func(c *status.Cluster) bool { return c.Budget.CapDollars == 6 && c.Audience.MeanBitrateKbps < 2200 }
	after := o.waitForStatus("the bitrate follows the lower cap", isLowered)
	for ; after.Budget.IsCapPending && violation == nil; after = o.waitForStatus("the bitrate stays low", isLowered) {
		if time.Sleep(time.Second); time.Now().After(deadline) {
			violation = fmt.Errorf("the cap is still pending after %v: %+v", maxPendingTime, after.Budget)
		}
	}
	require.NoError(t, violation)
	var dollars float64
	for _, row := range decodeJSON[[]SpendRow](t, o.run("spend --json")) {
		dollars += row.Dollars
	}
	if ratio := dollars / after.Budget.SpentDollars; ratio < 0.5 || ratio > 1.1 {
		t.Errorf("the export sums to $%v, and the status shows $%v", dollars, after.Budget.SpentDollars)
	}
	t.Logf("stall ratio %v", stop().Report.StallRatio)
}
