package generator

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// hourSeedPeriod makes every ninth seed a full one-hour window. It is coprime to len(playerProfiles), so that
// consecutive seeds cover each combination.
const hourSeedPeriod = 9

// playerProfiles is indexed by the seed: the default player twice, then long segments, then low latency.
var playerProfiles = []scenario.Player{
	scenario.Default().Player,
	scenario.Default().Player,
	{SegmentDuration: 6 * time.Second, MaxBuffer: 30 * time.Second, RequestTimeout: 12 * time.Second, ReportInterval: 2 * time.Second},
	{SegmentDuration: time.Second, MaxBuffer: 3 * time.Second, RequestTimeout: 2 * time.Second, ReportInterval: time.Second},
}

// Options are the parts of a scenario that the seed does not choose.
type Options struct {
	Viewers int
	// Faults adds failures of control-plane processes. The rest of the scenario stays the same.
	Faults bool
	// Field adds conditions and pauses, widens the device mix and the last mile, and lets premium providers fail too.
	Field bool
	// WholeEvent draws a match of two hours for a television audience, with hourly budget windows. It implies Field.
	WholeEvent bool
	// Regions and ISPsPerRegion replace the drawn numbers, unless they are 0.
	Regions, ISPsPerRegion int
}

type generator struct {
	*rand.Rand
	*scenario.Scenario
	options Options
}

// Generate returns the scenario of seed. It is valid if options.Viewers is.
func Generate(seed uint64, options Options) *scenario.Scenario {
	mixer := rand.NewPCG(seed, 0)
	g := generator{rand.New(rand.NewPCG(mixer.Uint64(), mixer.Uint64())), scenario.Default(), options}
	g.Name = fmt.Sprintf("generated-%d", seed)
	g.Seed = seed
	g.Audience.PeakViewers = options.Viewers
	g.Player = playerProfiles[seed%uint64(len(playerProfiles))]
	if options.WholeEvent {
		g.drawWholeEvent()
	} else {
		g.drawExcerpt()
	}
	if options.Faults {
		g.drawFaults()
	}
	return g.Scenario
}

// drawExcerpt draws ten minutes or an hour of an event, with one episode per 10 to 20 minutes.
func (g generator) drawExcerpt() {
	g.Budget.Window = choose(g, 5*time.Minute, 10*time.Minute, 10*time.Minute)
	if g.Seed%hourSeedPeriod == 0 {
		g.Duration = time.Hour
		g.Budget.Window = time.Hour
	}
	g.drawLadder(1)
	g.drawTopology()
	g.drawAudience()
	g.drawIncidents(int((g.Duration + 10*time.Minute) / (20 * time.Minute)))
	if g.options.Field {
		g.drawConditions()
	}
}

func choose[T any](g generator, values ...T) T { return values[g.IntN(len(values))] }

// drawNumber returns a uniform number between lowest and highest, rounded to two decimals.
func (g generator) drawNumber(lowest, highest float64) float64 {
	return roundTo(lowest+(highest-lowest)*g.Float64(), 100)
}

func roundTo(value, stepsPerUnit float64) float64 {
	return math.Round(value*stepsPerUnit) / stepsPerUnit
}

// drawInteger includes both limits.
func (g generator) drawInteger(lowest, highest int) int { return lowest + g.IntN(highest-lowest+1) }

func (g generator) drawSeconds(lowest, highest int) time.Duration {
	return time.Duration(g.drawInteger(lowest, highest)) * time.Second
}

// drawLadder draws roughly geometric rungs, and devices whose limits are among its upper half. televisionFactor
// multiplies the weight of televisions.
func (g generator) drawLadder(televisionFactor float64) {
	rungCount := g.drawInteger(5, 10)
	lowest := g.drawNumber(200, 500)
	highest := g.drawNumber(4500, 12000)
	g.LadderKbps = nil
	for rung := range rungCount {
		// The exponent below 1 puts more rungs near the top, as encoders do.
		position := math.Pow(float64(rung)/float64(rungCount-1), 0.85)
		g.LadderKbps = append(g.LadderKbps, 5*int(lowest*math.Pow(highest/lowest, position)/5))
	}
	devices := g.Topology.DeviceClasses
	devices[0].Share *= televisionFactor
	shareSum := 0.0
	accessScale := g.drawNumber(0.6, 1.4) * g.drawFieldFactor(2)
	for index := range devices {
		device := &devices[index]
		device.MaxKbps = g.LadderKbps[rungCount-1-min(g.drawInteger(index/2, index), rungCount/2)]
		device.AccessMedianKbps = 100 * int(float64(device.AccessMedianKbps)*accessScale*g.drawNumber(0.8, 1.25)/100)
		device.Share *= g.drawNumber(0.4, 1.6) * g.drawFieldFactor(4)
		shareSum += device.Share
	}
	meanLimitKbps := 0.0
	for index := range devices {
		devices[index].Share = roundTo(devices[index].Share/shareSum, 1000)
		meanLimitKbps += devices[index].Share * float64(devices[index].MaxKbps)
	}
	g.Topology.ReferenceKbps = 50 * int(meanLimitKbps*g.drawNumber(0.65, 0.9)/50)
}

func (g generator) drawTopology() {
	t := &g.Topology
	t.Regions = g.drawInteger(4, 24)
	t.RegionSkew = g.drawNumber(0.5, 1.4)
	t.ISPsPerRegion = choose(g, 12, 25, 50, 100)
	t.ISPSkew = g.drawNumber(0.7, 1.5)
	t.Regions = cmp.Or(g.options.Regions, t.Regions)
	t.ISPsPerRegion = cmp.Or(g.options.ISPsPerRegion, t.ISPsPerRegion)
	t.RemoteRTT = g.drawMilliseconds(15, 70)
	t.RemoteThroughputFactor = g.drawNumber(0.5, 0.9)
	t.RampLimit = g.drawNumber(0.15, 0.4)
	standardCount := choose(g, 2, 2, 3, 4)
	premiumCount := choose(g, 0, 1, 1, 1, 1, 2)
	basePrice := g.drawNumber(1, 5) / 1000
	standardCapacity := g.drawNumber(1, 1.5)
	t.Providers = nil
	for index, name := range []string{"alpha", "bravo", "cobalt", "delta", "echo", "foxtrot"}[:standardCount+premiumCount] {
		provider := scenario.Provider{
			Name: name, Tier: config.TierStandard, PopsPerRegion: g.drawInteger(1, 4),
			CapacityRatio: roundTo(standardCapacity/float64(standardCount)*g.drawNumber(0.8, 1.2), 100),
			PricePerGB:    roundTo(basePrice*choose(g, 1, 1, g.drawNumber(1, 1.4)), 1e5),
			RTT:           g.drawMilliseconds(18, 50), PeeringSigma: g.drawNumber(0.2, 0.6),
		}
		if index >= standardCount {
			provider.Tier = config.TierPremium
			provider.PopsPerRegion = g.drawInteger(1, 2)
			provider.CapacityRatio = roundTo(g.drawNumber(0.2, 0.5)/float64(premiumCount), 100)
			provider.PricePerGB = roundTo(basePrice*g.drawNumber(2.5, 6), 1e5)
			provider.RTT = provider.RTT / 2 / time.Millisecond * time.Millisecond
			provider.PeeringSigma = g.drawNumber(0.05, 0.15)
		}
		t.Providers = append(t.Providers, provider)
	}
}

// drawAudience draws a constant audience, or one that rises and then dips or falls; the operator's forecast of it,
// which may be absent or wrong; and a cap in proportion to it.
func (g generator) drawAudience() {
	audience := &g.Audience
	audience.MeanSession = time.Duration(g.drawInteger(15, 60)) * time.Minute
	meanFraction := 1.0
	if g.IntN(2) == 0 {
		low := g.drawNumber(0.25, 0.7)
		late := g.drawNumber(0.3, 1)
		fractions := []float64{low, low, 1, 1, late, choose(g, late, 1)}
		progress := []float64{0, g.drawNumber(0.05, 0.15), g.drawNumber(0.3, 0.5), g.drawNumber(0.6, 0.75), g.drawNumber(0.8, 0.9), 1}
		audience.Curve = nil
		for index, fraction := range fractions {
			at := time.Duration(progress[index] * float64(g.Duration)).Round(time.Second)
			audience.Curve = append(audience.Curve, scenario.CurvePoint{At: at, Fraction: fraction})
		}
		meanFraction = 0.85
	}
	if g.IntN(3) == 0 {
		forecastError := choose(g, 1, g.drawNumber(0.6, 1.5))
		audience.ExpectedCurve = slices.Clone(audience.Curve)
		for index, point := range audience.Curve {
			audience.ExpectedCurve[index].Fraction = roundTo(point.Fraction*forecastError, 100)
		}
	}
	g.Budget.CapRatio = roundTo(meanFraction*g.drawNumber(0.6, 1.3), 100)
}
