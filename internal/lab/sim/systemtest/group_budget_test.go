package systemtest

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// newGroupScenario returns 200 televisions on shared playlists that join within 30 s and stay, for two windows of 2 minutes.
func newGroupScenario(shares scenario.PlayerShares, capRatio float64) *scenario.Scenario {
	s := newSharedScenario()
	s.Duration, s.Events = 4*time.Minute, nil
	s.Topology.Regions, s.Topology.DeviceClasses = 1, []scenario.DeviceClass{{Name: "tv", Share: 1, MaxKbps: 7800, AccessMedianKbps: 100_000}}
	for index := range s.Topology.Providers {
		s.Topology.Providers[index].CapacityRatio *= 10
	}
	s.Audience.PeakViewers, s.Audience.MeanSession = 200, 1000*time.Hour
	s.Audience.Curve = scenario.Curve{{Fraction: 0}, {At: 30 * time.Second, Fraction: 1}}
	s.Conditions.PlayerShares, s.Conditions.PausesPerHour = shares, 0
	s.Budget = scenario.Budget{Window: 2 * time.Minute, CapRatio: capRatio}
	return s
}

// scheduleNextCap multiplies the cap of the second window by factor.
func (s *system) scheduleNextCap(at clock.Millis, factor float64) {
	s.scheduleChange(at, func(d *config.Deployment) {
		d.Budget.Next = &config.ScheduledCap{From: d.Budget.Origin.Add(d.Budget.Window), CapDollars: factor * d.Budget.CapDollars}
	})
}

// requireSecondBill requires that the second window bills over half, and at most all, of its cap, which is capFactor times the first.
func requireSecondBill(t *testing.T, result *report.Report, capFactor float64) {
	t.Helper()
	const minShare = 0.55
	if share := result.Windows[1].SpendRatio / capFactor; share < minShare || share > 1 {
		t.Errorf("the second window bills %.2f of its cap, expected %.2f to 1:\n%s", share, minShare, result.FormatSummary())
	}
}

func TestLowerCapCutsGroupsWithoutAPlan(t *testing.T) {
	t.Parallel()
	for name, disable := range map[string]func(*system){
		"freeze":         func(s *system) { s.scheduleFreeze(60 * second) },
		"no aggregators": func(s *system) { s.scheduleFault(60*second, 0, (*cluster.Process).Kill, config.RoleAggregator) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSystem(t, newGroupScenario(scenario.PlayerShares{Standard: 1}, 2.4), engine.Options{})
			disable(s)
			s.scheduleNextCap(90*second, 0.25)
			requireSecondBill(t, s.requirePromises(), 0.25)
		})
	}
}

func TestFreezeHoldsGroupsThatTheCapPaysFor(t *testing.T) {
	t.Parallel()
	world := newGroupScenario(scenario.PlayerShares{Standard: 1}, 0.6)
	world.Duration, world.Budget.Window = 2*time.Minute, time.Hour
	s := startSystem(t, world, engine.Options{})
	s.scheduleFreeze(70 * second)
	s.scheduleChange(80*second, func(d *config.Deployment) { d.Budget.TargetDollars = d.Budget.CapDollars / 4 })
	result := s.requirePromises()
	if before, after := computeMean(result, 74, 80, getBitrate), computeMean(result, 100, 120, getBitrate); after < 0.95*before {
		t.Errorf("a lower target took the frozen groups from %.0f to %.0f kbit/s", before, after)
	}
}

func TestPassiveGroupsStayWithinTheCapBehindALateMeter(t *testing.T) {
	t.Parallel()
	world := newGroupScenario(scenario.PlayerShares{Passive: 1}, 0.5)
	world.Conditions.MeterDelay, world.Conditions.SegmentSizeSigma = 90*time.Second, 0
	world.Audience.Curve = scenario.Curve{{Fraction: 0}, {At: 90 * time.Second, Fraction: 1}}
	unannounced := func(d *config.Deployment) { d.Regions[0].ExpectedViewers = 0 }
	result := startSystem(t, world, engine.Options{EditDeployment: unannounced}).requirePromises()
	requireSecondBill(t, result, 1)
	if result.RefusedJoinRatio > 0.05 {
		t.Errorf("expected at most 5%% of the joins to be refused:\n%s", result.FormatSummary())
	}
}

func TestLowerCapRepricesPassiveMembers(t *testing.T) {
	t.Parallel()
	world := newGroupScenario(scenario.PlayerShares{Passive: 1}, 2.4)
	world.Conditions.MeterDelay, world.Audience.MeanSession = 10*time.Minute, 10*time.Minute
	s := startSystem(t, world, engine.Options{})
	s.scheduleNextCap(60*second, 0.25)
	result := s.requirePromises()
	requireSecondBill(t, result, 0.25)
	if stallRatio := computeMean(result, 80, 240, getStallRatio); stallRatio > 0.002 {
		t.Errorf("the stall ratio after the cut is %.4f, expected at most 0.002", stallRatio)
	}
}

func TestPhonesDoNotRaiseTheGroupsOfTelevisions(t *testing.T) {
	t.Parallel()
	world := newGroupScenario(scenario.PlayerShares{Module: 0.1, Passive: 0.9}, 0.6)
	world.Budget.Window, world.Conditions.MeterDelay = time.Hour, 10*time.Minute
	world.Topology.DeviceClasses = []scenario.DeviceClass{
		{Name: "tv", Share: 0.8, MaxKbps: 7800, AccessMedianKbps: 100_000}, {Name: "mobile", Share: 0.2, MaxKbps: 730, AccessMedianKbps: 8000},
	}
	// Only phones report.
	world.Events = []scenario.Event{{Type: scenario.EventTelemetryLoss, Cohorts: "*/*/tv", Fraction: 1, At: 35 * time.Second}}
	result := startSystem(t, world, engine.Options{}).requirePromises()
	if rate := computeMean(result, 60, 240, func(sample report.Sample) float64 { return sample.SpendRate }); rate < 0.5 || rate > 1 {
		t.Errorf("the audience spends %.2f of the cap's rate, expected 0.5 to 1", rate)
	}
}

func TestMembersOfUnreachableShardsStayInTheAudience(t *testing.T) {
	t.Parallel()
	world := newGroupScenario(scenario.PlayerShares{Standard: 1}, 0.6)
	world.Conditions.SegmentSizeSigma = 0
	s := startSystem(t, world, engine.Options{})
	s.scheduleFault(110*second, 60*second, (*cluster.Process).Kill, config.RoleController)
	requireSecondBill(t, s.requirePromises(), 1)
}

func TestRemovalOfSharedPlaylistsNeedsTheMoneyOfTheTopRung(t *testing.T) {
	t.Parallel()
	for name, shares := range map[string]scenario.PlayerShares{"standard": {Standard: 1}, "passive": {Passive: 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSystem(t, newGroupScenario(shares, 0.6), engine.Options{})
			defer s.Cluster.Close()
			s.RunUntil(90 * second)
			leader := s.Cluster.FindLeader(config.RoleLedger, 0).GetNode()
			checkRemoval := func(capFactor float64) error {
				now := s.Cluster.GetTopology().Windows.Origin + s.Cluster.Now()
				draft, err := settings.NewDraft(leader.Settings(), now, "test", "removal")
				require.NoError(t, err)
				draft.Deployment.Budget.CapDollars *= capFactor
				draft.Deployment.SharedPlaylists = config.Deployment{}.SharedPlaylists
				for index := range draft.Deployment.Providers {
					draft.Deployment.Providers[index].SharedPlaylists = false
				}
				_, next, err := draft.Build()
				require.NoError(t, err)
				return leader.Core().(*ledger.Ledger).CheckAudienceRise(now, next)
			}
			// The cap pays for a third of the top rung.
			if err := checkRemoval(2); err == nil || errors.Is(err, ledger.ErrUncountedAudience) {
				t.Errorf("the removal with twice the cap returned %v, expected a refusal for its cost", err)
			}
			require.NoError(t, checkRemoval(5))
		})
	}
}

// The meter shows the pause, and its end, a minute late.
func TestPausedPassiveMembersReturnWithinTheCap(t *testing.T) {
	t.Parallel()
	world := newGroupScenario(scenario.PlayerShares{Module: 0.15, Passive: 0.85}, 0.3)
	world.Duration, world.Budget.Window = 10*time.Minute, 5*time.Minute
	world.Events = []scenario.Event{{At: 320 * time.Second, For: 2 * time.Minute, Type: scenario.EventPause, Cohorts: "*/*/*", Fraction: 0.6}}
	world.Conditions.SegmentSizeSigma = 0
	requireSecondBill(t, startSystem(t, world, engine.Options{}).requirePromises(), 1)
}

// The meter has shown that most members play far below their ceiling, and shows the cut only near the end of its window.
func TestCutOfMembersBelowTheirCeilingStaysWithinTheCap(t *testing.T) {
	t.Parallel()
	const capFactor = 0.3
	world := newGroupScenario(scenario.PlayerShares{Passive: 1}, 1.2)
	world.Duration, world.Budget.Window, world.Conditions.MeterDelay = 15*time.Minute, 5*time.Minute, 4*time.Minute
	world.Audience.PeakViewers, world.Conditions.SegmentSizeSigma = 100, 0
	world.Topology.DeviceClasses = []scenario.DeviceClass{
		{Name: "tv", Share: 0.3, MaxKbps: 7800, AccessMedianKbps: 100_000}, {Name: "mobile", Share: 0.7, MaxKbps: 2000, AccessMedianKbps: 8000},
	}
	s := startSystem(t, world, engine.Options{})
	s.scheduleChange(580*second, func(d *config.Deployment) {
		d.Budget.Next = &config.ScheduledCap{From: d.Budget.Origin.Add(2 * d.Budget.Window), CapDollars: capFactor * d.Budget.CapDollars}
	})
	result, err := s.oracle.Finish()
	require.NoError(t, err)
	if share := result.Windows[2].SpendRatio / capFactor; share < 0.55 || share > 1 || result.Violations.Sum() > 1 {
		t.Errorf("the last window bills %.2f of its cap, expected 0.55 to 1 and at most one violation:\n%s", share, result.FormatSummary())
	}
	var violation error
	if result.Violations.Sum() > 0 {
		violation = errors.New(result.FormatSummary())
	}
	require.ExpectedFailure(t, "cut_saves_less_than_counted", `the ledger's bound for the seconds`, violation)
}

func TestMembersThatReportAgainCountOnce(t *testing.T) {
	t.Parallel()
	for _, meterDelay := range []time.Duration{2 * time.Second, time.Minute} {
		t.Run(meterDelay.String(), func(t *testing.T) {
			t.Parallel()
			world := newGroupScenario(scenario.PlayerShares{Standard: 1}, 0.6)
			world.Budget.Window, world.Conditions.MeterDelay, world.Conditions.SegmentSizeSigma = time.Hour, meterDelay, 0
			s := startSystem(t, world, engine.Options{})
			s.scheduleFreeze(70 * second)
			s.scheduleFault(80*second, 40*second, (*cluster.Process).Kill, config.RoleController)
			result := s.requirePromises()
			if before, after := computeMean(result, 72, 80, getBitrate), computeMean(result, 220, 240, getBitrate); after < 0.95*before {
				t.Errorf("an outage of the shards took the frozen groups from %.0f to %.0f kbit/s", before, after)
			}
		})
	}
}

func TestRampOfPassiveMembersRaisesNoForecastAboveTheCap(t *testing.T) {
	t.Parallel()
	world := newGroupScenario(scenario.PlayerShares{Passive: 1}, 0.6)
	world.Duration, world.Budget.Window = time.Minute, time.Hour
	s := startSystem(t, world, engine.Options{})
	for at := 5 * second; at < 50*second; at += second {
		s.RunUntil(at)
		status, _ := s.Cluster.FindLeader(config.RoleLedger, 0).GetNode().Core().(*ledger.Ledger).GetWindowStatus(0)
		if status.Cap == 0 || status.Forecast > status.Cap {
			t.Fatalf("at %d ms, the forecast is %d micro-dollars and the cap %d", at, status.Forecast, status.Cap)
		}
	}
	s.requirePromises()
}

func TestShadowModeKeepsEarlierMembersWithinTheCap(t *testing.T) {
	t.Parallel()
	world := newGroupScenario(scenario.PlayerShares{Standard: 0.5, Passive: 0.5}, 0.6)
	world.Conditions.SegmentSizeSigma = 0
	s := startSystem(t, world, engine.Options{})
	s.scheduleChange(100*second, func(d *config.Deployment) { d.Steering.Mode = config.ModeShadow })
	requireSecondBill(t, s.requirePromises(), 1)
}

// No session reports, so only the meters show that the sessions are short.
func TestUnwatchedLowChannelDoesNotLowerTheGroups(t *testing.T) {
	t.Parallel()
	world := newGroupScenario(scenario.PlayerShares{Passive: 1}, 1)
	world.Budget.Window, world.Audience.PeakViewers, world.Audience.MeanSession = time.Hour, 60, 30*time.Second
	world.Conditions.MeterDelay, world.Conditions.SegmentSizeSigma = 2*time.Second, 0
	measureKbps := func(ladderKbps []int) float64 {
		addChannel := func(d *config.Deployment) {
			d.Channels = []config.Channel{{Name: "sport", LadderKbps: world.LadderKbps}, {Name: "radio", LadderKbps: ladderKbps}}
		}
		return computeMean(startSystem(t, world, engine.Options{EditDeployment: addChannel}).requirePromises(), 180, 240, getBitrate)
	}
	if kbps, expectedKbps := measureKbps([]int{64, 128}), measureKbps(world.LadderKbps); kbps < 0.9*expectedKbps {
		t.Errorf("the bitrate is %.0f kbit/s beside the low channel, expected about %.0f", kbps, expectedKbps)
	}
}

// A simulated edge hands its players over too quickly to count many of them twice.
func TestMembersThatChangeTheirEdgeCauseNoCut(t *testing.T) {
	t.Parallel()
	world := newGroupScenario(scenario.PlayerShares{Standard: 1}, 0.6)
	world.Duration, world.Budget.Window, world.Conditions.SegmentSizeSigma = 2*time.Minute, time.Hour, 0
	s := startSystem(t, world, engine.Options{})
	s.scheduleFreeze(70 * second)
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		if request, isRequest := m.Payload.(*message.SliceRequest); isRequest && m.SentAt >= 80*second && m.SentAt < 85*second {
			doubled := proto.CloneOf(request)
			duplicates := proto.CloneOf(request.Audience)
			duplicates.SeatRate, duplicates.NeededSeatRate, duplicates.EdgeCount = 0, 0, 0
			spending.AddAudience(doubled.Audience, duplicates)
			m.Payload = doubled
		}
	})
	result := s.requirePromises()
	if before, after := computeMean(result, 72, 80, getBitrate), computeMean(result, 105, 120, getBitrate); after < 0.95*before {
		t.Errorf("the duplicates took the frozen groups from %.0f to %.0f kbit/s", before, after)
	}
}

// The audience is constant, so its joiners only replace departures.
func TestMembersJoinInAnOutageOfTheLedger(t *testing.T) {
	t.Parallel()
	world := newGroupScenario(scenario.PlayerShares{Standard: 1}, 0.6)
	world.Duration, world.Warmup, world.Budget.Window = 5*time.Minute, 2*time.Minute, time.Hour
	world.Audience.MeanSession, world.Conditions.SegmentSizeSigma = 10*time.Minute, 0
	s := startSystem(t, world, engine.Options{})
	s.scheduleFault(120*second, 0, (*cluster.Process).Kill, config.RoleLedger)
	require.InRange(t, "refused joins", s.requirePromises().RefusedJoinRatio, 0, 0.005)
}

// One of the two standard providers has no shared playlists, and little capacity.
func TestCutOfGroupsBesideOtherManifestsIsNoPause(t *testing.T) {
	t.Parallel()
	world := newGroupScenario(scenario.PlayerShares{Standard: 1}, 0.6)
	world.Duration, world.Budget.Window, world.Conditions.MeterDelay = 3*time.Minute, time.Hour, 2*time.Second
	world.Topology.Providers[1].CapacityRatio = 0.1
	s := startSystem(t, world, engine.Options{EditDeployment: func(d *config.Deployment) { d.Providers[1].SharedPlaylists = false }})
	getStatus := func() ledger.WindowStatus {
		status, _ := s.Cluster.FindLeader(config.RoleLedger, 0).GetNode().Core().(*ledger.Ledger).GetWindowStatus(0)
		return status
	}
	s.RunUntil(80 * second)
	require.InRange(t, "lowest cap / cap", float64(getStatus().LowestCap)/float64(getStatus().Cap), 0.1, 0.5)
	s.commitDeploymentEdit(func(d *config.Deployment) { d.Budget.CapDollars /= 2 })
	s.RunUntil(130 * second)
	require.InRange(t, "committed / cap", float64(getStatus().Committed)/float64(getStatus().Cap), 0.5, 1)
	s.requirePromises()
}

// All players join on the provider without shared playlists, which then fails, and the cap is halved. Its players can return there with their whole manifests.
func TestLowerCapIsMetAfterPlayersHaveMovedToGroups(t *testing.T) {
	t.Parallel()
	world := newGroupScenario(scenario.PlayerShares{Standard: 1}, 0.6)
	world.Duration, world.Budget.Window, world.Conditions.MeterDelay = 4*time.Minute, time.Hour, 2*time.Second
	world.Events = []scenario.Event{
		{For: 40 * time.Second, Type: scenario.EventPopDown, Pops: "alpha-*"}, {At: 70 * time.Second, Type: scenario.EventPopDown, Pops: "bravo-*"},
	}
	s := startSystem(t, world, engine.Options{EditDeployment: func(d *config.Deployment) { d.Providers[1].SharedPlaylists = false }})
	defer s.Cluster.Close()
	s.RunUntil(100 * second)
	s.commitDeploymentEdit(func(d *config.Deployment) { d.Budget.CapDollars /= 2 })
	s.RunUntil(230 * second)
	status, _ := s.Cluster.FindLeader(config.RoleLedger, 0).GetNode().Core().(*ledger.Ledger).GetWindowStatus(0)
	var violation error
	if status.Committed > status.Cap {
		violation = fmt.Errorf("%.2f of the cap is committed", float64(status.Committed)/float64(status.Cap))
	}
	require.ExpectedFailure(t, "moved_manifests_keep_a_cap_pending", `1\.\d+ of the cap`, violation)
}
