package plant

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	standardOnly = "player_shares: {standard: 1}, "
	passiveOnly  = "player_shares: {passive: 1}, "
	// errorAt10s fails the request at 10 s on PoP 0.
	errorAt10s = `events: [{at: 10s, for: 1s, type: peering, cohorts: "*/*/*", pops: "alpha-*", error_rate: 1}]`
	downAt10s  = `events: [{at: 10s, type: pop_down, pops: "alpha-*"}]`
)

func TestAudioAndOverheadAreBilled(t *testing.T) {
	f := newFieldViewer(t, "audio_kbps: 100, overhead_ratio: 0.1", "policy: {name: static, parameters: {top_kbps: 2000}}")
	f.runUntil(10 * time.Second)
	var micros int64
	for _, bill := range f.listRecords(history.TypeBill) {
		micros += bill.Micros
	}
	// A kilobit costs one micro-dollar.
	requireEqual(t, "bill", micros, 10*2100*11/10)
}

func TestSynchronizedPlayersRequestWithin400msOfPublication(t *testing.T) {
	f := newFixture(parseScenario(t, `
topology: {regions: 1, providers: [{name: alpha, pops_per_region: 1, capacity_ratio: 100, price_per_gb: 1}]}
audience: {peak_viewers: 500, mean_session: 10000h}
policy: {name: static, parameters: {top_kbps: 365}}
conditions: {synchronized_share: 1}
events: [{at: 3s, for: 7300ms, type: pause, cohorts: "*/*/*", fraction: 0.5}]`), 1)
	f.runUntil(30 * time.Second)
	countsByPhase := map[int32]int{}
	for _, v := range f.audience.partitions[0].viewers {
		countsByPhase[v.requestStep%20]++
	}
	requireEqual(t, "number of phases", len(countsByPhase), 4)
	requireEqual(t, "requests in the first 400 ms", countsByPhase[0]+countsByPhase[1]+countsByPhase[2]+countsByPhase[3], 500)
}

func TestPausedModuleIsNotScoredAndResumesOnlyWhenAdmitted(t *testing.T) {
	f := newFieldViewer(t, "", `events: [{at: 10s, for: 20s, type: pause, cohorts: "*/*/*", fraction: 1}]`)
	f.runUntil(30 * time.Second)
	requireEqual(t, "reports", len(f.reports), 5)
	requireEqual(t, "scored steps", f.tally.Classes[player.Module].ViewerSteps, 100)
	sentBytes := f.pops[0].sentBytes
	f.runUntil(40 * time.Second)
	requireEqual(t, "resuming flag", f.reports[30_000].Flags&player.Resuming, player.Resuming)
	requireEqual(t, "buffer after the pause", f.reports[30_000].BufferMs, 6000)
	requireEqual(t, "bytes before the admission", f.pops[0].sentBytes, sentBytes)
	requireEqual(t, "state", f.viewer.state, stateStalled)
	f.isDirecting = true
	f.runUntil(43 * time.Second)
	requireEqual(t, "state", f.viewer.state, statePlaying)
	// Slow playback delays the stall to 36.5 s, and its report sets the phase of the later ones.
	f.requireArrival(t, history.TypeArrivals, "alpha-r01-1", 40_500, 3000)
}

// A generator that catches up can run a whole pause within the deadline of a reply.
func TestResumingModuleDiscardsTheReplyToAnEarlierReport(t *testing.T) {
	f := newFieldViewer(t, "", `events: [{at: 10s, for: 20s, type: pause, cohorts: "*/*/*", fraction: 1}]`)
	f.runUntil(9 * time.Second)
	address := ReturnAddress{f.partition, f.partition.newSender(0)}
	address.sentAtMs = 30_000
	f.runUntil(30 * time.Second)
	address.SendDirective(player.Directive{IssuedAt: origin + 30_000, MoveTo: 0}, 0)
	f.runUntil(31 * time.Second)
	f.Finish()
	requireEqual(t, "number of arrival records", len(f.listRecords(history.TypeArrivals)), 0)
}

func TestOutageStopsBytesAndReports(t *testing.T) {
	f := newFieldViewer(t, "", "")
	f.runUntil(10 * time.Second)
	sentBytes := f.pops[0].sentBytes
	f.partition.startOutage(0, 150)
	f.runUntil(15 * time.Second)
	requireEqual(t, "reports", len(f.reports), 5)
	requireEqual(t, "bytes", f.pops[0].sentBytes, sentBytes)
	f.runUntil(20 * time.Second)
	requireBetween(t, "buffer steps after the outage", float64(f.partition.getBufferSteps(f.viewer)), 50, 80)
}

func TestModuleReportsAndAbandonsAHungRequest(t *testing.T) {
	f := newFieldViewer(t, "switch_delay: 300ms", downAt10s)
	f.runUntil(11300 * time.Millisecond)
	requireEqual(t, "age in the report of trouble", f.reports[11_000].RequestAgeMs, 1000)
	requireEqual(t, "rung of the restarted request", f.viewer.rung, 0)
	push := player.Directive{IssuedAt: origin + 11_300, Ceiling: f.buildGrant(origin + 11_300), MoveTo: 1}
	f.audience.SendPushes([]edge.Push{{Session: f.partition.sessions[0].id, Directive: push}}, nil)
	f.runUntil(11400 * time.Millisecond)
	requireEqual(t, "first byte on the new path", f.partition.downloads[f.viewer.download].firstByteMs, 11_300+4*50+300)
	f.ceilingKbps = 4500
	f.runUntil(25 * time.Second)
	f.requireArrival(t, history.TypeArrivals, "bravo-r01-1", 11_300, 4500)
}

func TestModuleDiscardsALatePush(t *testing.T) {
	f := newFieldViewer(t, "", "")
	f.runUntil(3500 * time.Millisecond)
	f.audience.SendPushes([]edge.Push{{Session: f.partition.sessions[0].id, Directive: player.Directive{IssuedAt: origin + 2400, MoveTo: 1}}}, nil)
	f.runUntil(5 * time.Second)
	requireEqual(t, "path", f.viewer.path, 0)
}

func TestPollingModuleReportsOnlyAtTheTTLAndObeysItsCeiling(t *testing.T) {
	f := newFieldViewer(t, "polling_module_share: 1", downAt10s)
	f.runUntil(9 * time.Second)
	requireEqual(t, "bitrate", f.viewer.bitrateKbps, 3000)
	f.runUntil(15 * time.Second)
	requireEqual(t, "messages", len(f.reports)+len(f.polls), 5)
}

func TestControlRTTIsTheMedianRoundTrip(t *testing.T) {
	f := newFieldViewer(t, "control_rtt: 400ms", "")
	var lateCount float64
	for second := 2; second <= 600; second += 2 {
		f.runUntil(time.Duration(second) * time.Second)
		if s := f.partition.sessions[0]; s.takenAtMs-s.sentAtMs > 400 || int(s.sentAtMs) != 1000*(second-2) {
			lateCount++
		}
	}
	// Rounding to steps puts about a sixth of the round trips at exactly the median.
	requireBetween(t, "share of round trips above the median", lateCount/300, 0.33, 0.5)
}

func TestStandardPlayerFinishesItsRequestBeforeItMoves(t *testing.T) {
	f := newFieldViewer(t, standardOnly, "")
	f.runUntil(4500 * time.Millisecond)
	f.pathways = []topology.PopID{1, 0}
	f.runUntil(5100 * time.Millisecond)
	requireEqual(t, "path", f.viewer.path, 1)
	requireEqual(t, "path of the request in flight", f.partition.downloads[f.viewer.download].path, 0)
	requireEqual(t, "bitrate without a gate", f.viewer.bitrateKbps, 6000)
	requireEqual(t, "measurement of a poll", f.polls[0].Measurement, polling.Measurement{Path: topology.NoPop})
	f.requireArrival(t, history.TypeArrivals, "bravo-r01-1", 5000, 7800)
}

func TestStandardPlayerBansAFailedPathwayForFiveMinutes(t *testing.T) {
	f := newFieldViewer(t, standardOnly, errorAt10s)
	f.runUntil(309 * time.Second)
	requireEqual(t, "path during the ban", f.viewer.path, 1)
	f.requireArrival(t, history.TypeUndirectedArrivals, "bravo-r01-1", 10_100, 7800)
	f.runUntil(314 * time.Second)
	requireEqual(t, "path after the ban", f.viewer.path, 0)
}

func TestSelfRunGateDelaysAFailoverUntilItHasHeadroom(t *testing.T) {
	f := newFieldViewer(t, passiveOnly+"integrations: [managed]", errorAt10s)
	f.runUntil(12 * time.Second)
	requireEqual(t, "bytes before the admission", f.pops[1].sentBytes, 0)
	f.hasHeadroom = true
	f.pathways = []topology.PopID{1}
	f.runUntil(30 * time.Second)
	requireEqual(t, "bitrate after the first 10 s", f.viewer.bitrateKbps, 3000)
	f.requireArrival(t, history.TypeArrivals, "bravo-r01-1", 12_200, 365)
}

func TestGatesLearnACutByPushOrRenewal(t *testing.T) {
	for _, test := range []struct {
		conditions string
		isPushed   bool
		// The ceiling falls at 33 s, and the request at cutAt is the first below it.
		cutAt    time.Duration
		logDelay clock.Millis
	}{
		{passiveOnly + "integrations: [managed]", true, 34 * time.Second, 2000},
		{standardOnly + "integrations: [commercial]", false, 36 * time.Second, 30_000},
		{passiveOnly + "integrations: [commercial]", false, 62 * time.Second, 30_000},
	} {
		f := newFieldViewer(t, test.conditions, "")
		f.partition.clients[0].renewalStep = renewalSteps
		f.runUntil(33 * time.Second)
		f.ceilingKbps = 730
		if now := origin + 33_000; test.isPushed {
			f.audience.SendPushes(nil, []edge.GatePush{{Session: f.partition.sessions[0].id, IssuedAt: now, Grant: f.buildGrant(now)}})
		}
		f.runUntil(test.cutAt)
		requireEqual(t, test.conditions+": bitrate before the cut", f.viewer.bitrateKbps, 3000)
		f.runUntil(test.cutAt + time.Second)
		requireEqual(t, test.conditions+": bitrate after the cut", f.viewer.bitrateKbps, 730)
		requireEqual(t, test.conditions+": log delay", f.logDelays[0], test.logDelay+StepMs)
	}
}

func TestOnlyAGateLimitsAModuleThatIgnoresItsCeiling(t *testing.T) {
	for conditions, expectedKbps := range map[string]uint16{"integrations: [managed]": 3000, "integrations: [managed], disable_gates: true": 6000} {
		f := newFieldViewer(t, "ignore_ceiling_share: 1, "+conditions, "")
		f.runUntil(20 * time.Second)
		requireEqual(t, conditions+": bitrate", f.viewer.bitrateKbps, expectedKbps)
	}
}

func TestMisreportChangesReportsAndNotPlayback(t *testing.T) {
	f := newFieldViewer(t, "misreporting_share: 1", "")
	f.partition.clients[0].misreport = throughputTooLow
	f.runUntil(11 * time.Second)
	requireEqual(t, "reported throughput", f.reports[10_000].ThroughputKbps, 750)
	requireEqual(t, "bitrate", f.viewer.bitrateKbps, 3000)
	requireEqual(t, "QoE of the class", f.buildReport().Players["misreporting"].QoE, f.buildReport().QoE)
}

func TestStaticPlayersFailOverAfterOneErrorAndMeetNoGate(t *testing.T) {
	f := newFieldViewer(t, "integrations: [managed]", errorAt10s+"\npolicy: {name: static, parameters: {top_kbps: 2000}}")
	f.runUntil(15 * time.Second)
	f.requireArrival(t, history.TypeUndirectedArrivals, "bravo-r01-1", 10_100, 2000)
}

func TestDirectedArrivalWaitsWhileNoAgentAnswers(t *testing.T) {
	f := newFieldViewer(t, standardOnly+"no_failover_share: 1, integrations: [managed]", "")
	f.areAgentsDown = true
	f.pathways = []topology.PopID{1, 0}
	f.runUntil(5 * time.Second)
	requireEqual(t, "bytes before an answer", f.pops[1].sentBytes, 0)
	f.areAgentsDown = false
	f.runUntil(9 * time.Second)
	requireEqual(t, "has bytes after an answer", f.pops[1].sentBytes > 0, true)
}

func TestGateOfADeadPopAdmitsNobody(t *testing.T) {
	f := newFieldViewer(t, standardOnly+"integrations: [managed]", `events: [{at: 10s, type: pop_down, pops: "*"}]`)
	f.hasHeadroom = true
	f.runUntil(17 * time.Second)
	f.Finish()
	requireEqual(t, "path", f.viewer.path, 1)
	requireEqual(t, "arrivals", len(f.listRecords(history.TypeArrivals)), 0)
}

func TestPlayerWithoutFailoverLeavesAFailedPathOnlyWhenDirected(t *testing.T) {
	f := newFieldViewer(t, standardOnly+"no_failover_share: 1", `events: [{at: 10s, type: pop_down, pops: alpha-r01-1}]`)
	f.runUntil(30 * time.Second)
	requireEqual(t, "path after 20 s of timeouts", f.viewer.path, 0)
	f.pathways = []topology.PopID{1, 0}
	f.runUntil(40 * time.Second)
	requireEqual(t, "path after a directive", f.viewer.path, 1)
}

func TestProgressTimeoutFailsOnlyARequestWithoutBytes(t *testing.T) {
	const timeout = "player: {progress_timeout: 2s}\n"
	const slowAt10s = `events: [{at: 10s, type: access, cohorts: "*/*/*", factor: 0.22}]`
	for text, expectedPath := range map[string]uint16{downAt10s: 0, timeout + downAt10s: 1, timeout + slowAt10s: 0} {
		for _, policy := range []string{"", "\npolicy: {name: static, parameters: {top_kbps: 3000}}"} {
			f := newFieldViewer(t, standardOnly+"integrations: [commercial]", text+policy)
			f.runUntil(13 * time.Second)
			requireEqual(t, "path with "+text+policy, f.viewer.path, expectedPath)
		}
	}
	passive := newFieldViewer(t, passiveOnly+"integrations: [commercial]", timeout+downAt10s)
	passive.runUntil(13 * time.Second)
	requireEqual(t, "path of a passive player", passive.viewer.path, 0)
	standard := newFieldViewer(t, standardOnly+"integrations: [commercial]", timeout+`events: [{at: 10s, type: pop_down, pops: "*"}]`)
	standard.runUntil(15900 * time.Millisecond)
	requireEqual(t, "path before the second timeout", standard.viewer.path, 1)
}
