package systemtest

import (
	"math"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/invoice"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/restoredrill"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// newContractScenario returns three standard providers, each of which can carry the whole audience, under an ample cap.
func newContractScenario(duration time.Duration, prices ...float64) *scenario.Scenario {
	world := newScenario(duration)
	world.Audience.PeakViewers = 300
	world.Budget = scenario.Budget{Window: time.Hour, CapRatio: 10}
	for index, price := range prices {
		provider := &world.Topology.Providers[index]
		provider.Tier, provider.PricePerGB, provider.CapacityRatio, provider.PopsPerRegion = config.TierStandard, price, 2, 1
	}
	return world
}

func setContracts(contracts ...config.Contract) func(*config.Deployment) {
	return func(d *config.Deployment) {
		for index, contract := range contracts {
			d.Providers[index].Contract = contract
		}
	}
}

// listProviderBytes returns what the simulated PoPs have billed.
func (s *system) listProviderBytes() []int64 {
	byteCounts := make([]int64, len(s.Scenario.Topology.Providers))
	for id, pop := range s.Cluster.GetTopology().Pops {
		byteCounts[pop.Provider] += s.Plant.GetBilledBytes(id)
	}
	return byteCounts
}

// measureRates runs until the time until, and returns each provider's mean kbit/s in that time.
func (s *system) measureRates(until clock.Millis) (rates []float64) {
	from, earlier := s.Cluster.Now(), s.listProviderBytes()
	s.RunUntil(until)
	for index, byteCount := range s.listProviderBytes() {
		rates = append(rates, 8*float64(byteCount-earlier[index])/float64(until-from))
	}
	return rates
}

func computeShare[T int64 | float64](amounts []T, index int) float64 {
	var total T
	for _, amount := range amounts {
		total += amount
	}
	return float64(amounts[index]) / float64(total)
}

// billingMonth runs events on one deployment, whose nodes are stopped between them.
type billingMonth struct {
	t         *testing.T
	contracts []config.Contract
	// last is the newest event, and deployment the file of the first.
	last       *system
	deployment *config.Deployment
	// The totals are those of the finished events.
	popBytes, popRequests           map[int]int64
	providerBytes, providerRequests [3]int64
}

// startEvent starts the nodes at start, on the disks that the last event has left.
func (m *billingMonth) startEvent(start time.Time, world *scenario.Scenario) *system {
	simulation, err := engine.New(world, engine.Options{EditDeployment: func(d *config.Deployment) {
		setContracts(m.contracts...)(d)
		d.Budget.Origin = start
	}})
	require.NoError(m.t, err)
	if m.last == nil {
		m.deployment, m.popBytes, m.popRequests = simulation.Cluster.GetDeploymentFile(), map[int]int64{}, map[int]int64{}
	} else {
		for _, p := range simulation.Cluster.ListProcesses() {
			p.SetDeployment(m.deployment)
			p.KillWithDisk(m.last.Cluster.FindProcess(p.ID).GetDisk())()
		}
	}
	simulation.OnPopReport = append(simulation.OnPopReport, func(report *telemetry.PopReport) bool {
		report.CumulativeBytes += m.popBytes[int(report.Pop)]
		report.CumulativeRequests += m.popRequests[int(report.Pop)]
		return true
	})
	m.last = &system{Simulation: simulation, t: m.t}
	return m.last
}

// finishEvent checks the promises, which include the cap of each window, and returns the invoices that the ledger had at the end.
func (m *billingMonth) finishEvent(start time.Time) []invoice.Invoice {
	s := m.last
	s.RunUntil(clock.FromDuration(s.Scenario.Duration))
	invoices := invoice.List(s.getLedger().GetHistory().GetCurrent(), s.getLedger().ListSpendPeriods(0, math.MaxInt64), invoice.Month{Instant: start, IsCurrent: true})
	result, err := s.Finish()
	require.NoError(m.t, err)
	if result.Violations.Sum() > 0 || result.StallRatio > 0.01 {
		m.t.Fatal(result.FormatSummary())
	}
	for id, pop := range s.Cluster.GetTopology().Pops {
		m.popBytes[id] += s.Plant.GetBilledBytes(id)
		m.popRequests[id] += s.Plant.GetRequestCount(id)
		m.providerRequests[pop.Provider] += s.Plant.GetRequestCount(id)
		m.providerBytes[pop.Provider] += s.Plant.GetBilledBytes(id)
	}
	m.t.Logf("%s: GB %.2f, %.2f, %.2f; %.0f kbit/s, stall ratio %.5f, spend ratio %.2f", start.Format(time.DateOnly),
		float64(m.providerBytes[0])/1e9, float64(m.providerBytes[1])/1e9, float64(m.providerBytes[2])/1e9, result.MeanBitrateKbps, result.StallRatio, result.SpendRatio)
	return invoices
}

// newEvent returns an event whose cap is the same for any viewerCount.
func newEvent(viewerCount int) *scenario.Scenario {
	world := newContractScenario(6*time.Minute, 0.8, 0.6, 0.4)
	world.Budget = scenario.Budget{Window: 2 * time.Minute, CapRatio: 800 / float64(viewerCount)}
	world.Audience.PeakViewers = viewerCount
	world.Audience.Curve = scenario.Curve{{At: 0, Fraction: 0}, {At: 40 * time.Second, Fraction: 1}, {At: 310 * time.Second, Fraction: 1}, {At: 340 * time.Second, Fraction: 0}}
	return world
}

func TestMonthOfEventsMeetsTheContractsAndMatchesTheInvoice(t *testing.T) {
	t.Parallel()
	const commitmentGB, minShare = 100, 0.3
	m := &billingMonth{t: t, contracts: []config.Contract{
		{Commitment: config.Commitment{GB: commitmentGB, Dollars: 55}},
		{MinShare: minShare, PricePer10kRequests: 0.25, VolumeTiers: []config.VolumeTier{{FromGB: 20, PricePerGB: 0.5}, {FromGB: 50, PricePerGB: 0.45}}},
		{PricePer10kRequests: 0.125},
	}}
	var invoices []invoice.Invoice
	var backups restoredrill.Backups
	for _, event := range []struct{ day, viewerCount int }{{2, 200}, {9, 300}, {20, 250}, {31, 400}} {
		start := time.Date(2030, time.January, event.day, 20, 0, 0, 0, time.UTC)
		s := m.startEvent(start, newEvent(event.viewerCount))
		if event.day == 9 {
			s.RunUntil(20 * second)
			backups = restoredrill.BackUp(s.Cluster.ListProcesses(config.RoleLedger))
			s.scheduleFault(200*second, 5*second, (*cluster.Process).Kill, config.RoleLedger)
			s.RunUntil(205 * second)
			s.restoreAndResume(backups, config.RoleLedger)
		}
		invoices = m.finishEvent(start)
	}
	alphaGB, bravoGB, cobaltGB := float64(m.providerBytes[0])/1e9, float64(m.providerBytes[1])/1e9, float64(m.providerBytes[2])/1e9
	if math.Abs(alphaGB/commitmentGB-1) > 0.02 {
		t.Errorf("alpha has carried %.2f GB, expected its commitment of %d GB within 2%%", alphaGB, commitmentGB)
	}
	if share := computeShare(m.providerBytes[:], 1); share < minShare || share > minShare+0.04 {
		t.Errorf("bravo has a share of %.3f, expected at least %v and little more", share, minShare)
	}
	for index, expected := range []float64{
		55 + 0.8*max(0, alphaGB-commitmentGB),
		20*0.6 + 30*0.5 + (bravoGB-50)*0.45 + 0.25*float64(m.providerRequests[1])/10_000,
		0.4*cobaltGB + 0.125*float64(m.providerRequests[2])/10_000,
	} {
		if actual := invoices[index]; actual.Dollars != math.Round(100*expected)/100 {
			t.Errorf("invoice %+v, expected $%.4f", actual, expected)
		}
	}

	start := time.Date(2030, time.February, 1, 20, 0, 0, 0, time.UTC)
	s := m.startEvent(start, newEvent(200))
	if share := computeShare(s.measureRates(2*clock.Minute), 0); share < 0.5 {
		t.Errorf("alpha has a share of %.2f in the next month, expected the most while its new commitment lasts", share)
	}
	if actual := m.finishEvent(start)[0]; actual.Dollars != 55 || math.Abs(actual.Lines[0].Quantity-float64(s.listProviderBytes()[0])/1e9) > 1e-6 {
		t.Errorf("the next month has the invoice %+v, expected only the commitment, with %d bytes", actual, s.listProviderBytes()[0])
	}
}

func TestMinShareYieldsAndTheStatusNamesTheCause(t *testing.T) {
	for cause, edit := range map[string]func(*scenario.Scenario){
		"":         func(*scenario.Scenario) {},
		"headroom": func(world *scenario.Scenario) { world.Topology.Providers[0].CapacityRatio = 0.2 },
		"cap":      func(world *scenario.Scenario) { world.Budget.CapRatio = 0.6 },
		"health": func(world *scenario.Scenario) {
			world.Events = []scenario.Event{{Type: scenario.EventPopDown, At: 10 * time.Second, Pops: "alpha-*"}}
		},
	} {
		t.Run("cause="+cause, func(t *testing.T) {
			t.Parallel()
			world := newContractScenario(120*time.Second, 0.006, 0.002, 0.002)
			world.Warmup = 40 * time.Second
			edit(world)
			s := startSystem(t, world, engine.Options{EditDeployment: setContracts(config.Contract{MinShare: 0.6})})
			s.RunUntil(60 * second)
			share := computeShare(s.measureRates(119*second), 0)
			contract := s.buildStatus().Contracts[0]
			result := s.requirePromises()
			t.Logf("share %.2f, %.0f kbit/s, stall ratio %.5f", share, result.MeanBitrateKbps, result.StallRatio)
			if contract.YieldsTo != cause || (share >= 0.55) != (cause == "") || result.StallRatio > 0.002 {
				t.Errorf("share %.2f, stall ratio %.4f and status %+v, expected it to yield to %q", share, result.StallRatio, contract, cause)
			}
		})
	}
}

func TestMaxRateLimitsAPreferredProvider(t *testing.T) {
	t.Parallel()
	const maxRateKbps = 500_000
	world := newContractScenario(150*time.Second, 0.002, 0.002, 0.002)
	world.Audience.Curve = scenario.Curve{{At: 0, Fraction: 0}, {At: 30 * time.Second, Fraction: 1}}
	s := startSystem(t, world, engine.Options{EditDeployment: setContracts(config.Contract{
		MaxRateKbps: maxRateKbps, Commitment: config.Commitment{GB: 1000, Dollars: 1},
	})})
	s.RunUntil(0)
	var peakKbps float64
	for at := 10 * second; at <= 150*second; at += 10 * second {
		peakKbps = max(peakKbps, s.measureRates(at)[0])
	}
	t.Logf("peak %.0f", peakKbps)
	if peakKbps > maxRateKbps || peakKbps < 0.7*maxRateKbps {
		t.Errorf("alpha has carried at most %.0f kbit/s in 10 s, expected 70 to 100%% of %d", peakKbps, maxRateKbps)
	}
	s.requirePromises()
}

func TestMinShareIsSteadyBesideACommitmentWhenReadingsComeInBatches(t *testing.T) {
	t.Parallel()
	televisions, err := scenario.Parse("televisions.yaml", []byte("conditions: {preset: field, player_shares: {standard: 1}, integrations: [commercial], disable_gates: true, shared_playlists: true}"))
	require.NoError(t, err)
	world := newContractScenario(8*time.Minute, 0.002, 0.002, 0.002)
	world.Conditions = televisions.Conditions
	world.Audience.Curve = scenario.Curve{{At: 0, Fraction: 0}, {At: 30 * time.Second, Fraction: 1}}
	s := startSystem(t, world, engine.Options{EditDeployment: setContracts(config.Contract{Commitment: config.Commitment{GB: 1000, Dollars: 1}}, config.Contract{MinShare: 0.3})})
	s.OnPopReport = append(s.OnPopReport, func(report *telemetry.PopReport) bool {
		return (s.Cluster.Now()/second+20*clock.Millis(report.Pop))%60 < 2
	})
	s.RunUntil(2 * clock.Minute)
	lowestShare := 1.0
	for at := 130 * second; at <= 480*second; at += 10 * second {
		lowestShare = min(lowestShare, computeShare(s.measureRates(at), 1))
	}
	if t.Logf("lowest share %.2f", lowestShare); lowestShare < 0.22 {
		t.Errorf("bravo has had a share of %.2f in 10 s, expected that it stays near 0.3", lowestShare)
	}
	s.requirePromises()
}
