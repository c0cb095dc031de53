package pacing_test

import (
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/ledger/pacing"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	peakViewers = 100_000
	minKbps     = 365
	maxKbps     = 5100
)

// curve is a piecewise linear share of peakViewers: pairs of a second and a share.
type curve [][2]float64

func (c curve) evaluate(second float64) float64 {
	for index := 1; index < len(c); index++ {
		if from, to := c[index-1], c[index]; second < to[0] {
			return peakViewers * (from[1] + (to[1]-from[1])*max(0, second-from[0])/(to[0]-from[0]))
		}
	}
	return peakViewers * c[len(c)-1][1]
}

var (
	steady = curve{{0, 1}}
	ramp   = curve{{60, 0.25}, {240, 1}}
	match  = curve{{60, 0.25}, {240, 1}, {270, 1}, {300, 1.14}, {470, 1.14}, {471, 1}, {510, 1}, {570, 0.2}}
)

// loop is a Pacer whose viewers play at the target that it issued delaySeconds before.
type loop struct {
	audience, expected curve
	windowSeconds      int
	// evenKbps is the constant bitrate that would spend the cap exactly.
	evenKbps float64
	// bidFactor is the ratio of the bids to the true spend.
	bidFactor    float64
	delaySeconds int
	// edgeErrorPerSecond is added to the growth that the edges report.
	edgeErrorPerSecond float64
}

type outcome struct {
	// loss is the mean of ln(evenKbps / bitrate) over all viewer-seconds.
	loss, spendRatio float64
	kbps             []float64
	statuses         []pacing.Status
}

func newLoop(audience curve) loop {
	return loop{audience: audience, windowSeconds: 600, evenKbps: 4000, bidFactor: 1, delaySeconds: 3}
}

func (l loop) buildTopology() *topology.Topology {
	deployment := roletest.NewDeployment()
	for _, point := range l.expected {
		deployment.Budget.ExpectedAudience = append(deployment.Budget.ExpectedAudience, config.AudiencePoint{
			At: roletest.Start.Time().Add(time.Duration(point[0]) * time.Second), Viewers: int(point[1] * peakViewers),
		})
	}
	return topology.New(deployment)
}

func (l loop) run() (result outcome) {
	t := l.buildTopology()
	pacer := pacing.NewPacer(l.evenKbps)
	var viewerSeconds float64
	for second := range l.windowSeconds {
		viewerSeconds += l.audience.evaluate(float64(second))
	}
	// Money is counted in kbit at the lowest price.
	capKbit := viewerSeconds * l.evenKbps
	spentKbit := 0.0
	toRate := func(kbps float64) money.Rate { return t.LowestPrice.RateAt(int64(kbps)) }
	for second := range l.windowSeconds {
		now := roletest.Start + clock.Millis(second)*clock.Second
		viewers := l.audience.evaluate(float64(second))
		var measuredKbps float64
		for past := second - 5; past < second-1; past++ {
			kbps := l.evenKbps
			if past >= 0 {
				kbps = result.kbps[past]
			}
			measuredKbps += kbps * l.audience.evaluate(float64(past)) / 4
		}
		pacer.RecordBid(now, "controller-1", &message.SpendBid{
			OldestMs: int64(now - 8*clock.Second), ViewerCount: viewers, TargetsKbps: []float64{minKbps, maxKbps},
			SpendKbps: []float64{l.bidFactor * viewers * minKbps, l.bidFactor * viewers * maxKbps},
		})
		pacer.Update(pacing.Input{
			Now: now, Topology: t, Remaining: toRate(capKbit - spentKbit).FractionalCostOver(clock.Second), From: now,
			Until: roletest.Start + clock.Millis(l.windowSeconds)*clock.Second, FinalLength: 14 * clock.Second,
			MeasuredRate: toRate(measuredKbps), MeasuredFrom: now - 5*clock.Second, MeasuredUntil: now - clock.Second,
			ViewerCount: viewers, ViewersPerSecond: (viewers-l.audience.evaluate(float64(second-6)))/6 + l.edgeErrorPerSecond,
		})
		result.statuses = append(result.statuses, pacer.GetStatus())
		kbps := l.evenKbps
		if second >= l.delaySeconds {
			kbps = result.statuses[second-l.delaySeconds].TargetKbps
		}
		result.kbps = append(result.kbps, kbps)
		spentKbit += kbps * viewers
		result.loss += math.Log(l.evenKbps/kbps) * viewers / viewerSeconds
	}
	result.spendRatio = spentKbit / capKbit
	return result
}

func TestTargetSettlesDespiteWrongBidsAndDeadTime(t *testing.T) {
	for _, bidFactor := range []float64{0.5, 1, 2} {
		for _, delaySeconds := range []int{1, 3, 5, 8} {
			l := newLoop(steady)
			l.bidFactor = bidFactor
			l.delaySeconds = delaySeconds

			l.evenKbps = 2500
			l.audience = curve{{20, 0.6}, {20.1, 1}}
			result := l.run()
			for second := 200; second < 600; second++ {
				if ratio := result.kbps[second] / result.kbps[300]; math.Abs(ratio-1) > 0.02 {
					t.Fatalf("bids x %v, delay %d s: the bitrate at %d s is %.3f of that at 300 s", bidFactor, delaySeconds, second, ratio)
				}
			}
			if math.Abs(result.spendRatio-1) > 0.001 {
				t.Errorf("bids x %v, delay %d s: spend ratio is %.4f, expected 1", bidFactor, delaySeconds, result.spendRatio)
			}
		}
	}
}

func TestForecastLimitsTheLossOfQuality(t *testing.T) {
	cases := []struct {
		name               string
		audience, expected curve
		windowSeconds      int
		maxLoss            float64
	}{
		{"ramp", ramp, nil, 600, 0.01},
		{"match", match, nil, 600, 0.11},
		{"match with its curve", match, match, 600, 0.01},
		{"decline", curve{{360, 1}, {600, 0.5}}, nil, 600, 0.025},
		{"one-hour ramp", curve{{0, 0.1}, {3000, 1}}, nil, 3600, 0.05},
		{"curve with twice the audience", ramp, curve{{60, 0.5}, {240, 2}, {600, 2}}, 600, 0.01},
		{"curve with a peak that never comes", steady, curve{{60, 1}, {240, 4}, {600, 4}}, 600, 0.1},
		{"curve with an exit that never comes", steady, curve{{200, 1}, {260, 0.05}, {600, 0.05}}, 600, 0.1},
		{"curve that is two minutes early", match, curve{{-60, 0.25}, {120, 1}, {390, 1}, {450, 0.2}, {600, 0.2}}, 600, 0.1},
	}
	for _, c := range cases {
		l := newLoop(c.audience)
		l.expected = c.expected
		l.windowSeconds = c.windowSeconds
		result := l.run()
		t.Logf("%-40s loss %.4f, spend ratio %.4f", c.name, result.loss, result.spendRatio)
		if result.loss > c.maxLoss || result.spendRatio > 1.002 {
			t.Errorf("%s: loss is %.4f at spend ratio %.4f, expected at most %v within the cap", c.name, result.loss, result.spendRatio, c.maxLoss)
		}
	}
}

func TestSessionsThatChangeEdgeAreNoDecline(t *testing.T) {
	l := newLoop(steady)
	l.edgeErrorPerSecond = -0.01 * peakViewers
	for second, kbps := range l.run().kbps {
		if math.Abs(kbps/l.evenKbps-1) > 0.001 {
			t.Fatalf("the bitrate at %d s is %.0f kbit/s, expected %.0f", second, kbps, l.evenKbps)
		}
	}
}

func TestForecastErrorShowsAnUnexpectedExit(t *testing.T) {
	statuses := newLoop(curve{{100, 1}, {101, 0.5}}).run().statuses
	for second, expected := range map[int]float64{90: 0, 120: 1, 140: 0} {
		if actual := statuses[second].ForecastError; math.Abs(actual-expected) > 0.01 {
			t.Errorf("forecast error at %d s is %.3f, expected %v", second, actual, expected)
		}
	}
}

func TestPriceUsesOnlyFreshWellFormedBids(t *testing.T) {
	now := roletest.Start
	newBid := func(shard uint32, age clock.Millis, targets, spends []float64) *message.SpendBid {
		return &message.SpendBid{Shard: shard, OldestMs: int64(now - age), TargetsKbps: targets, SpendKbps: spends}
	}
	targets := []float64{1000, 4000}
	huge := []float64{1e9, 4e9}
	bids := []*message.SpendBid{
		newBid(0, 9*clock.Second, targets, []float64{1000, 4000}),
		newBid(1, 12*clock.Second, targets, huge),
		newBid(2, 0, targets, []float64{1e9, math.NaN()}),
		newBid(3, 0, []float64{4000, 1000}, huge),
		newBid(4, 0, targets, huge[:1]),
		{Shard: 6},
	}
	pacer := pacing.NewPacer(0)
	topo := loop{}.buildTopology()
	for _, bid := range bids {
		pacer.RecordBid(now, "controller-1", bid)
	}
	pacer.Update(pacing.Input{
		Now: now, Topology: topo, Remaining: topo.LowestPrice.RateAt(2000).FractionalCostOver(clock.Minute), From: now,
		Until: now + clock.Minute, MeasuredFrom: now - 5*clock.Second,
	})
	var prices []*message.SpendPrice
	pacer.SendPrices(now, nil, func(_ topology.NodeID, payload proto.Message) { prices = append(prices, payload.(*message.SpendPrice)) })
	if len(prices) != len(bids) {
		t.Fatalf("sent %d prices, expected one for each of %d bids", len(prices), len(bids))
	}
	if price := prices[0]; math.Abs(price.TargetKbps-2000) > 1 || price.OldestMs != bids[0].OldestMs {
		t.Errorf("price is %v, expected a target of 2000 and the oldest time of the first bid", price)
	}
}
