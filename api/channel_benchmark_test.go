package api_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/batchapi"
	"kiwara.example/steer/internal/edge/relay"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const channelViewerCount = 4_000_000

// buildChannelDeployment returns the default scenario's 8,000 cohorts and 140 PoPs, with channels that differ in ladder
// and segment duration.
func buildChannelDeployment(channelCount int) *config.Deployment {
	deployment := scenario.Default().BuildDeployment(time.Now().Truncate(time.Second))
	deployment.Budget.CapDollars = 1e6
	for index := range deployment.Pops {
		deployment.Pops[index].CapacityKbps = 1e9
		deployment.Pops[index].Headroom = 100_000
	}
	for index := range channelCount - 1 {
		segmentDuration := []time.Duration{time.Second, 6 * time.Second, 2 * time.Second}[index%3]
		channel := config.Channel{Name: fmt.Sprint("channel-", index+1), Player: config.Player{SegmentDuration: segmentDuration, MaxBuffer: 4 * segmentDuration}}
		for rung := range 4 + index*4%5 {
			channel.LadderKbps = append(channel.LadderKbps, 200+300*(index%2)+index+600*rung)
		}
		deployment.Channels = append(deployment.Channels, channel)
	}
	deployment.ApplyDefaults()
	return deployment
}

// buildRegionReports returns the first reports of an equal share of the viewers, whose channels and ISPs have a Zipf distribution.
func buildRegionReports(t *topology.Topology, region topology.RegionID) []player.Report {
	random := rand.New(rand.NewPCG(1, uint64(region)))
	channels := rand.NewZipf(random, 1.1, 1, uint64(len(t.Channels)-1))
	isps := rand.NewZipf(random, 1.1, 1, uint64(len(t.Deployment.ISPs)-1))
	pops := t.Regions[region].Pops
	reports := make([]player.Report, channelViewerCount/len(t.Regions))
	for index := range reports {
		reports[index] = player.Report{
			Session: random.Uint64(), Channel: topology.ChannelID(channels.Uint64()), Path: pops[random.IntN(len(pops))], ThroughputKbps: 20_000,
			Cohort: topology.NewCohortID(region, int(isps.Uint64()), random.IntN(len(t.Deployment.DeviceClasses))),
		}
	}
	return reports
}

// echoDirective turns report into the next one of a player that plays at its ceiling.
func echoDirective(t *topology.Topology, report *player.Report, directive *player.Directive) {
	report.HeldIssuedAt = directive.IssuedAt
	report.HeldIssuedClock = directive.Clock
	if directive.MoveTo != topology.NoPop {
		report.Path = directive.MoveTo
	}
	if directive.Ceiling.Kbps != 0 {
		report.Held = directive.Ceiling
		report.BitrateKbps = directive.Ceiling.Kbps
		report.Flags = player.HasBitrate | player.HasBuffer | player.HasThroughput | player.HasSegment
	}
	segmentMs := uint32(t.Channels[report.Channel].Player.SegmentDuration.Milliseconds())
	report.BufferMs = 7 * segmentMs / 2
	report.SegmentBytes = report.BitrateKbps * segmentMs / 8
	report.SegmentDownloadMs = uint16(8 * report.SegmentBytes / report.ThroughputKbps)
}

// relayReports sends each of reports every 2 s, until ctx is done.
func relayReports(ctx context.Context, client *http.Client, t *topology.Topology, reports []player.Report, sentCount *atomic.Int64) error {
	const batchCount = 50
	region := reports[0].Cohort.Region()
	edges := t.Regions[region].Edges
	batches := slices.Collect(slices.Chunk(reports, len(reports)/batchCount))
	exchange := &relay.Exchange{Route: uint16(region) + 1}
	dueAt := time.Now()
	for index := 0; ctx.Err() == nil; index = (index + 1) % len(batches) {
		time.Sleep(time.Until(dueAt))
		dueAt = dueAt.Add(2 * time.Second / batchCount)
		exchange.Reports = batches[index]
		now := clock.FromTime(time.Now())
		for position := range exchange.Reports {
			exchange.Reports[position].ElapsedMs = int32(now - exchange.Reports[position].HeldIssuedAt)
		}
		url := pki.BuildBaseURL(t.FindNode(edges[index%len(edges)]).PublicAddress)
		if err := batchapi.SendExchange(context.WithoutCancel(ctx), client, url, exchange); err != nil {
			return err
		}
		for position := range exchange.Reports {
			echoDirective(t, &exchange.Reports[position], &exchange.Directives[position])
		}
		sentCount.Add(int64(len(exchange.Reports)))
	}
	return nil
}

func (c *cluster) readProcessStatistics(b *testing.B, name string) procfs.ProcStat {
	process, err := procfs.NewProc(c.GetProcess(name).GetPID())
	require.NoError(b, err)
	statistics, err := process.Stat()
	require.NoError(b, err)
	return statistics
}

// measureRoles returns the processor seconds and resident bytes of each role, and of "all".
func (c *cluster) measureRoles(b *testing.B) (cpuSeconds, residentBytes map[config.Role]float64) {
	cpuSeconds = map[config.Role]float64{}
	residentBytes = map[config.Role]float64{}
	for _, node := range c.deployment.Nodes {
		statistics := c.readProcessStatistics(b, node.Name)
		for _, nodeRole := range []config.Role{node.Role, "all"} {
			cpuSeconds[nodeRole] += statistics.CPUTime()
			residentBytes[nodeRole] += float64(statistics.ResidentMemory())
		}
	}
	return cpuSeconds, residentBytes
}

// BenchmarkChannels relays the reports of 4 million viewers to a cluster of real processes, and measures every role.
func BenchmarkChannels(b *testing.B) {
	const warmupDuration = 30 * time.Second
	for _, channelCount := range []int{1, 200} {
		b.Run(fmt.Sprint(channelCount), func(b *testing.B) {
			deployment := buildChannelDeployment(channelCount)
			c := &cluster{launchertest.StartCluster(b, launcher.Options{}, deployment), deployment}
			t := topology.New(deployment)
			client, err := pki.NewHTTPClient(c.SecretsDirectory, pki.LogStream)
			require.NoError(b, err)
			ctx, stop := context.WithCancel(b.Context())
			defer stop()
			var relays errgroup.Group
			var sentCount atomic.Int64
			reportsByRegion := make([][]player.Report, len(t.Regions))
			for region := range t.Regions {
				reportsByRegion[region] = buildRegionReports(t, topology.RegionID(region))
				relays.Go(func() error { return relayReports(ctx, client, t, reportsByRegion[region], &sentCount) })
			}
			time.Sleep(warmupDuration)
			startSeconds, _ := c.measureRoles(b)
			sentCount.Store(0)
			for b.Loop() {
				time.Sleep(measurementDuration)
			}
			reportCount := float64(sentCount.Load())
			endSeconds, residentBytes := c.measureRoles(b)
			stop()
			require.NoError(b, relays.Wait())
			for nodeRole, seconds := range endSeconds {
				b.ReportMetric(1e9*(seconds-startSeconds[nodeRole])/reportCount, string(nodeRole)+"-ns/report")
				b.ReportMetric(residentBytes[nodeRole]/1e6, string(nodeRole)+"-MB")
			}
			var sumKbps float64
			for _, report := range reportsByRegion[0] {
				sumKbps += float64(report.Held.Kbps)
			}
			b.ReportMetric(sumKbps/float64(len(reportsByRegion[0])), "ceiling-kbps")
			b.ReportMetric(reportCount/b.Elapsed().Seconds(), "reports/s")
		})
	}
}
