package systemtest

import (
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/explain"
	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

const cutWindowSeconds = 240

// trueAudience is the plant's audience in one second.
type trueAudience struct{ viewerCount, waitingCount, meanKbps float64 }

// isRefusedResumption reports whether viewer has lost its seat in a pause, and waits as a joiner does.
func isRefusedResumption(viewer plant.ViewerState) bool { return viewer.IsResuming && viewer.IsStalled }

func (s *system) measureAudience() (audience trueAudience) {
	var playingCount float64
	s.Plant.VisitViewers(func(viewer plant.ViewerState) {
		if viewer.Pop == topology.NoPop || isRefusedResumption(viewer) {
			audience.waitingCount++
			return
		}
		if audience.viewerCount++; !viewer.IsStalled {
			playingCount++
			audience.meanKbps += float64(viewer.BitrateKbps)
		}
	})
	audience.meanKbps /= playingCount
	return audience
}

// runCapCut multiplies the cap of the second window by factor, for 4,000 viewers in the field. It calls check every 10 s from the first minute
// of that window on, and returns the window's bill in dollars.
func runCapCut(t *testing.T, factor float64, check func(*system, *status.Cluster)) (billDollars float64) {
	world := newScenario(2 * cutWindowSeconds * time.Second)
	world.Conditions, world.Audience.PeakViewers, world.Budget.Window = scenario.NewFieldConditions(), 4000, cutWindowSeconds*time.Second
	s := startSystem(t, world, engine.Options{})
	var monitor status.Monitor
	var refusedCount float64
	refusedResumptions := map[uint64]bool{}
	for elapsed := clock.Millis(1); elapsed < 2*cutWindowSeconds; elapsed++ {
		s.RunUntil(elapsed * second)
		view := monitor.Observe(s.Cluster.FindLeader(config.RoleLedger, 0).GetNode().GetStatusSnapshot())
		refusedCount += view.Audience.RefusedPerSecond
		s.Plant.VisitViewers(func(viewer plant.ViewerState) {
			if isRefusedResumption(viewer) && view.WaitingCount > 0 {
				refusedResumptions[viewer.Session] = true
			}
		})
		switch {
		case elapsed == 100:
			if finding := findFinding(view, "cap_limits_bitrate"); finding != nil {
				t.Errorf("the first cap has the finding %q, expected none", finding.Text)
			}
			s.commitDraft(func(draft *settings.Draft) { draft.SetCap(factor*view.Budget.CapDollars, nil, true) })
		case elapsed == cutWindowSeconds:
			s.OnRecord = append(s.OnRecord, func(record history.Record) { billDollars += float64(record.Micros) / 1e6 })
		case elapsed >= cutWindowSeconds+60 && elapsed%10 == 0:
			check(s, view)
		}
	}
	s.RunUntil(2 * cutWindowSeconds * second)
	s.Plant.Finish()
	s.requireNear("the sum of the refused joiners", refusedCount, float64(s.Plant.GetTally().Joins.RefusedCount)+float64(len(refusedResumptions)), 0.1)
	return billDollars
}

func (s *system) requireNear(name string, actual, expected, tolerance float64) {
	s.t.Helper()
	if math.Abs(actual-expected) > tolerance*expected {
		s.t.Errorf("at %v, %s is %.4g, expected within %.0f%% of %.4g", s.Cluster.Now().Duration(), name, actual, 100*tolerance, expected)
	}
}

func (s *system) requireOpenFinding(view *status.Cluster, kind status.FindingKind, text string) {
	s.t.Helper()
	if finding := findFinding(view, kind); finding == nil || !finding.ResolvedAt.IsZero() || !strings.Contains(finding.Text, text) {
		s.t.Errorf("at %v, the finding %s is %+v, expected an open one with %q", s.Cluster.Now().Duration(), kind, finding, text)
	}
}

// listCeilingCauses returns the reasons of the last decision for each cohort of the first shard.
func (s *system) listCeilingCauses(view *status.Cluster) (causes []string) {
	layout, leader := s.Cluster.GetTopology(), s.Cluster.FindLeader(config.RoleController, 0)
	for device := range layout.Deployment.DeviceClasses {
		query := explain.Query{Cohort: topology.NewCohortID(0, 0, device), At: clock.FromTime(view.Time), Count: 1}
		explanation, err := explain.Read(leader.GetDisk(), cluster.DataDirectory, layout, query)
		require.NoError(s.t, err)
		causes = append(causes, explanation.Decisions[0].Reasons[1])
	}
	return causes
}

// Under half of the cap, the audience loads the PoPs to a third, and the ceilings are below those of every device class.
func TestStatusNamesTheCapThatLimitsTheBitrate(t *testing.T) {
	t.Parallel()
	var forecasts []float64
	var last *system
	billDollars := runCapCut(t, 0.5, func(s *system, view *status.Cluster) {
		last, forecasts = s, append(forecasts, view.Budget.ForecastDollars)
		s.requireNear("viewer_count", float64(view.Audience.ViewerCount), s.measureAudience().viewerCount, 0.02)
		s.requireNear("waiting_count", float64(view.WaitingCount), s.measureAudience().waitingCount, 0)
		s.requireOpenFinding(view, "cap_limits_bitrate", "holds the ceilings")
		for _, cause := range s.listCeilingCauses(view) {
			if !strings.HasSuffix(cause, "bound by the spend price.") {
				t.Errorf("at %v, a decision says %q, expected the spend price", view.Time, cause)
			}
		}
	})
	for _, forecast := range forecasts {
		last.requireNear("an earlier forecast_dollars", forecast, billDollars, 0.1)
	}
}

// A ninth of the cap cannot pay for the lowest rung of the present audience. A refused joiner retries at another edge.
func TestStatusCountsEachViewerAndWaitingJoinerOnce(t *testing.T) {
	t.Parallel()
	var highestForecast float64
	billDollars := runCapCut(t, 0.11, func(s *system, view *status.Cluster) {
		audience := s.measureAudience()
		highestForecast = max(highestForecast, view.Budget.ForecastDollars)
		s.requireNear("viewer_count", float64(view.Audience.ViewerCount), audience.viewerCount, 0.02)
		s.requireNear("waiting_count", float64(view.WaitingCount), audience.waitingCount, 0.1)
		s.requireNear("mean_bitrate_kbps", view.Audience.MeanBitrateKbps, audience.meanKbps, 0.02)
		s.requireOpenFinding(view, "joiners_waiting", "for money")
		if budget := view.Budget; budget.CommittedDollars > budget.CapDollars {
			s.requireOpenFinding(view, "cap_pending", status.FormatDollars(budget.CapDollars))
		}
	})
	var err error
	if ratio := highestForecast / billDollars; ratio > 1.1 {
		err = fmt.Errorf("the highest forecast is %.2f times the bill, expected at most 1.1", ratio)
	}
	require.ExpectedFailure(t, "forecast_lags_a_deep_cut", `is 1\.[1-6]\d times`, err)
}

func TestOutagesMakeNoTrueMeterDoubtful(t *testing.T) {
	t.Parallel()
	for name, injectFault := range map[string]func(*scenario.Scenario){
		"of a PoP": func(s *scenario.Scenario) {
			s.Events = []scenario.Event{{At: 40 * time.Second, For: time.Minute, Type: scenario.EventPopDown, Pops: "alpha-r01-1"}}
		},
		"of the ledgers": func(s *scenario.Scenario) {
			// The use falls while the ledgers are away.
			s.Events = []scenario.Event{{At: 72 * time.Second, For: time.Minute, Type: scenario.EventPause, Cohorts: settings.AllCohorts, Fraction: 0.7}}
			s.Faults = []scenario.Fault{{At: 70 * time.Second, For: 25 * time.Second, Type: "partition", Targets: []scenario.Target{{Role: "ledger", Count: 3}}}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := newScenario(2 * time.Minute)
			world.Conditions, world.Audience.PeakViewers, world.Budget.Window = scenario.NewFieldConditions(), 2000, 5*time.Minute
			injectFault(world)
			s := startSystem(t, world, engine.Options{})
			s.RunUntil(115 * second)
			if finding := findFinding(s.buildStatus(), "meter_doubtful"); finding != nil {
				t.Errorf("the status has the finding %q, expected none", finding.Text)
			}
		})
	}
}

func TestStatusCountsTheViewersOnSharedPlaylists(t *testing.T) {
	t.Parallel()
	s := startSystem(t, newGroupScenario(scenario.PlayerShares{Passive: 1}, 0.5), engine.Options{})
	for at := 60 * second; at < 240*second; at += 20 * second {
		s.RunUntil(at)
		budget := s.buildStatus().Budget
		s.requireNear("manifest_viewer_count", float64(budget.ManifestViewerCount), s.measureAudience().viewerCount, 0.1)
	}
}
