package spending_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

func drawSchedule(random *rand.Rand) (schedule spending.Schedule) {
	for end := clock.Millis(random.IntN(20)); end < 40; end += clock.Millis(1 + random.IntN(20)) {
		schedule = schedule.AppendStep(end, money.Rate(random.IntN(4)))
	}
	return schedule.AppendStep(spending.Forever, money.Rate(random.IntN(4)))
}

func TestScheduleOperationsArePointwise(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 500 {
		a := drawSchedule(random)
		b := drawSchedule(random)
		split := clock.Millis(1 + random.IntN(45))
		if decoded := spending.DecodeSchedule(a.Encode()); !slices.Equal(decoded, a) {
			t.Fatalf("%v decodes to %v", a, decoded)
		}
		var rates []money.Rate
		var cost money.Fractional
		for instant := range clock.Millis(50) {
			x := a.RateAt(instant)
			y := b.RateAt(instant)
			switched := y
			if instant < split {
				switched = x
				rates = append(rates, x)
				cost += x.FractionalCostOver(1)
			}
			actual := []money.Rate{a.Max(b).RateAt(instant), a.Min(b).RateAt(instant), a.Add(b).RateAt(instant), a.SwitchAt(split, b).RateAt(instant)}
			if expected := []money.Rate{max(x, y), min(x, y), x + y, switched}; !slices.Equal(actual, expected) {
				t.Fatalf("max, min, sum and switch at %d of %v and %v are %v at %d, expected %v", split, a, b, actual, instant, expected)
			}
		}
		lowest, highest := a.FindRange(0, split)
		if lowest != slices.Min(rates) || highest != slices.Max(rates) || math.Abs(float64(a.Integrate(0, split)-cost)) > 1e-20 {
			t.Fatalf("%v until %d has range %d to %d and cost %v, expected the rates %v", a, split, lowest, highest, a.Integrate(0, split), rates)
		}
	}
}

func TestMalformedScheduleGrantsNothing(t *testing.T) {
	for _, encoded := range []*message.Schedule{nil, {Rates: []int64{5, 6}}, {Rates: []int64{5}, EndDeltasMs: []int64{1}}} {
		if decoded := spending.DecodeSchedule(encoded); !slices.Equal(decoded, spending.NewConstant(0)) {
			t.Errorf("%v decodes to %v, expected a rate of 0", encoded, decoded)
		}
	}
}

func TestFloorToSecondsKeepsTheLowestRateOfEachSecond(t *testing.T) {
	schedule := spending.Schedule{{End: 1300, Rate: 5}, {End: 1600, Rate: 2}, {End: 3000, Rate: 7}, {End: 5500, Rate: 3}, {End: spending.Forever, Rate: 4}}
	expected := spending.Schedule{{End: 1000, Rate: 5}, {End: 2000, Rate: 2}, {End: 3000, Rate: 7}, {End: 6000, Rate: 3}, {End: spending.Forever, Rate: 4}}
	if actual := schedule.FloorToSeconds(); !slices.Equal(actual, expected) {
		t.Errorf("the schedule is %v, expected %v", actual, expected)
	}
}
