//go:build extended

package promises

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge/batchapi"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/pki"
)

// sampleEdge records the metrics of edge until ctx is done. A sample of an edge that does not answer has no version.
func (r *run) sampleEdge(ctx context.Context, client *http.Client, edge int) {
	w := r.world
	for sleepFor(ctx, 250) {
		sample := edgeSample{Edge: edge, SentMs: w.getTimeMs()}
		page, _ := sendRequest(ctx, client, http.MethodGet, r.getAdminURL(edgeNames[edge])+"/metrics", nil)
		sample.ReplyMs = w.getTimeMs()
		sample.SettingsVersion = uint64(findMetric(page, "steer_settings_version"))
		sample.ReportIntervalMs = int64(1000 * findMetric(page, "steer_edge_report_interval_seconds"))
		w.update(func() { w.record.EdgeSamples = append(w.record.EdgeSamples, sample) })
	}
}

// findMetric returns 0 if page lacks the metric.
func findMetric(page []byte, name string) (value float64) {
	_, rest, _ := bytes.Cut(page, []byte("\n"+name+" "))
	_, _ = fmt.Fscan(bytes.NewReader(rest), &value)
	return value
}

// addLastingOverrides limits one cohort and forbids a provider to another, from before the first join until the end.
func (r *run) addLastingOverrides(ctx context.Context) {
	operator := r.newOperators()[0]
	for _, override := range []admin.OverrideRequest{
		{Kind: "limit", Cohorts: formatCohort(splitCohort(limitedCohort)), CeilingKbps: uint32(ladderKbps[limitedRung])},
		{Kind: "forbid", Cohorts: formatCohort(splitCohort(limitedCohort + 1)), Provider: "bravo"},
	} {
		override.Change = admin.Change{Author: "test", Reason: "lasting " + override.Kind}
		override.DurationSeconds = 3600
		r.waitUntil("the "+override.Reason+" is set", func() bool { return r.world.submitOverride(ctx, operator, override) })
	}
}

// raisePrice applies a deployment file in which the first provider costs priceFactor times as much.
func (r *run) raisePrice(ctx context.Context) {
	operator := r.newOperators()[0]
	r.waitUntil("the price is raised", func() bool {
		version, err := operator.GetSettings(ctx, 0)
		if err != nil {
			return false
		}
		deployment, err := config.Parse("settings", []byte(version.YAML))
		require.NoError(r.t, err)
		deployment.Providers[0].PricePerGB = priceFactor * standardDollarsPerGB
		text, err := deployment.Marshal()
		require.NoError(r.t, err)
		request := admin.SettingsRequest{Change: admin.Change{Author: "test", Reason: "raise the price"}, YAML: string(text)}
		return r.world.submitChange(ctx, operator, request, write{Reason: request.Reason, RepricedProvider: deployment.Providers[0].Name})
	})
}

// restartInTurn stops each node of roles gracefully, starts it, and waits until it is ready.
func (r *run) restartInTurn(ctx context.Context, roles ...config.Role) {
	for _, name := range r.listNames(roles...) {
		r.stopGracefully(name, func() {})
		r.waitUntil(name+" is ready again", func() bool { return r.isReady(ctx, name) })
	}
}

func (r *run) runCommand(format string, arguments ...any) {
	_, err := launchertest.RunCommand(r.cluster, fmt.Sprintf(format, arguments...))
	r.reportError(err)
}

// restoreFromBackups takes backups, calls beforeLoss, destroys the disks of all controllers and ledgers, and follows
// the restore procedure of docs/storage.md.
func (r *run) restoreFromBackups(beforeLoss func()) {
	w := r.world
	roles := []config.Role{config.RoleLedger, config.RoleController}
	recorded := restore{BackupMs: w.getTimeMs()}
	for _, role := range roles {
		r.runCommand("backup %s backup-%s", r.cluster.GetDataDirectory(r.cluster.ListLeaders(role)[0]), role)
	}
	beforeLoss()
	r.restartNodes(r.listNames(roles...), func() {
		recorded.LossMs = w.getTimeMs()
		for _, node := range r.nodes {
			if slices.Contains(roles, node.Role) {
				directory := r.cluster.GetDataDirectory(node.Name)
				r.reportError(os.RemoveAll(directory))
				r.runCommand("restore --name %s --data %s backup-%s", node.Name, directory, node.Role)
			}
		}
	})
	r.runCommand("resume --reason restored --timeout %v", progressTimeout)
	recorded.ResumedMs = w.getTimeMs()
	r.t.Logf("%6d ms: restored: %+v", recorded.ResumedMs, recorded)
	w.update(func() { w.record.Restore = &recorded })
}

// overloadEdges floods the first edgeCount edges, until durationMs after all of them have stretched their report interval.
func (r *run) overloadEdges(ctx context.Context, edgeCount int, durationMs int64) {
	ctx, cancel := context.WithCancel(ctx)
	var floods sync.WaitGroup
	defer floods.Wait()
	defer cancel()
	client := r.newHTTPClient(pki.LogStream)
	for edge := range edgeCount {
		floods.Go(func() { r.world.floodEdge(ctx, client, edge) })
	}
	for edge := range edgeCount {
		r.waitUntil(edgeNames[edge]+" is overloaded", func() bool { return r.world.isOverloaded(edge) })
	}
	sleepFor(ctx, durationMs)
}

// floodEdge sends departures of unknown sessions, which cost no money and which an edge may not shed. The number of senders that
// overload an edge depends on the machine and its load, so it adds senders whenever the edge is not overloaded.
func (w *world) floodEdge(ctx context.Context, client *http.Client, edge int) {
	const (
		senderIncrement = 6
		batchSize       = 8192
	)
	reports := make([]player.Report, batchSize)
	for index := range reports {
		reports[index] = player.Report{Session: 1<<40 + uint64(index), Flags: player.Leaving}
	}
	var senders sync.WaitGroup
	defer senders.Wait()
	for sleepFor(ctx, 250) {
		if w.isOverloaded(edge) {
			continue
		}
		for range senderIncrement {
			senders.Go(func() {
				directives := make([]player.Directive, batchSize)
				for ctx.Err() == nil {
					if _, err := batchapi.SendReports(ctx, client, w.publicURLs[edgeNames[edge]], reports, directives); err != nil {
						time.Sleep(10 * time.Millisecond)
					}
				}
			})
		}
	}
}

// isOverloaded judges by the newest sample that edge has answered.
func (w *world) isOverloaded(edge int) bool {
	w.Lock()
	defer w.Unlock()
	for _, sample := range slices.Backward(w.record.EdgeSamples) {
		if sample.Edge == edge && sample.ReportIntervalMs != 0 {
			return sample.isOverloaded()
		}
	}
	return false
}

// drainDuringShortPause drains a provider while most viewers pause for less than idleTimeoutMs. Those who take a move
// meanwhile reach their new PoP together, without another admission.
func (r *run) drainDuringShortPause(ctx context.Context) {
	const pauseMs = idleTimeoutMs - 2*segmentMs
	r.drainAlpha(ctx, pauseMs)
	r.world.runHalfTime(ctx, r.world.getTimeMs()+pauseMs)
}

func (r *run) drainAlpha(ctx context.Context, durationMs uint32) {
	operator := r.newOperators()[0]
	drain := admin.OverrideRequest{Change: admin.Change{Author: "test", Reason: "drain"}, Kind: "drain", Provider: "alpha", DurationSeconds: durationMs / 1000}
	r.waitUntil("the drain is set", func() bool { return r.world.submitOverride(ctx, operator, drain) })
}

// runHalfTime pauses four in five viewers until endMs, when they all resume at once.
func (w *world) runHalfTime(ctx context.Context, endMs int64) {
	w.update(func() { w.isHalfTime = true })
	sleepFor(ctx, endMs-w.getTimeMs())
	w.update(func() { w.isHalfTime = false })
}
