package node_test

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestRunningLedgerStartsANewWindowAtARealignment(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, fmt.Sprintf(storageWorld, "3m")+"budget: {window: 1h, cap_ratio: 0.5}", engine.Options{})
	before := tr.getStatus()
	at := before.Time.Add(70 * time.Second).Truncate(time.Second)
	tr.editDeployment(func(d *config.Deployment) { d.Budget.Realignments = []config.Realignment{{At: at}} })
	tr.runFor(55 * clock.Second)
	ending := tr.getStatus().Budget
	tr.runFor(38 * clock.Second)
	after := tr.getStatus()
	if !ending.WindowEnd.Equal(at) || !after.Budget.WindowStart.Equal(at) || !after.Budget.WindowEnd.Equal(at.Add(time.Hour)) {
		t.Errorf("the budgets are %+v and %+v, expected a boundary at %v", ending, after.Budget, at)
	}
	// 30 s are 0.83% of the new window.
	if share := after.Budget.SpentDollars / after.Budget.CapDollars; share < 0.006 || share > 0.015 {
		t.Errorf("%.4f of the new cap is spent after 30 s, expected 0.006 to 0.015", share)
	}
	if ratio := after.Audience.MeanBitrateKbps / before.Audience.MeanBitrateKbps; ratio < 0.9 || ratio > 1.1 {
		t.Errorf("the bitrate is %.2f of the earlier one, expected 0.9 to 1.1", ratio)
	}
}
