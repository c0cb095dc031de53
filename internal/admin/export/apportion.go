package export

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/admin/minutes"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

const bytesPerKilobit = 125

// Amount is metered delivery.
type Amount struct {
	ByteCount int64
	Cost      money.Micros
}

func (a *Amount) add(other Amount) {
	a.ByteCount += other.ByteCount
	a.Cost += other.Cost
}

// Spend is what one provider metered in one budget window.
type Spend struct {
	From, Until clock.Millis
	// Provider indexes Deployment.Providers.
	Provider int
	Amount
}

// weight is the edges' estimate of an Amount, in any units.
type weight struct{ kilobits, cost float64 }

func (w weight) scale(factor float64) weight { return weight{w.kilobits * factor, w.cost * factor} }

// divideAmount returns parts that are proportional to weights, and add up to exactly amount. The sum of weights must be positive.
func divideAmount(amount Amount, weights []weight) []Amount {
	byteCounts := divideInteger(amount.ByteCount, weights, func(w weight) float64 { return w.kilobits })
	getCost := func(w weight) float64 { return w.cost }
	if !slices.ContainsFunc(weights, func(w weight) bool { return w.cost > 0 }) {
		getCost = func(w weight) float64 { return w.kilobits }
	}
	parts := make([]Amount, len(weights))
	for index, micros := range divideInteger(int64(amount.Cost), weights, getCost) {
		parts[index] = Amount{byteCounts[index], money.Micros(micros)}
	}
	return parts
}

// divideInteger rounds the running sum and not the parts, so that no remainder is left.
func divideInteger(total int64, weights []weight, getValue func(weight) float64) []int64 {
	var weightSum, runningSum float64
	for _, w := range weights {
		weightSum += getValue(w)
	}
	parts := make([]int64, len(weights))
	var assigned int64
	for index, w := range weights {
		runningSum += getValue(w)
		next := total
		if runningSum < weightSum {
			next = min(total, int64(math.Round(float64(total)*runningSum/weightSum)))
		}
		parts[index], assigned = next-assigned, next
	}
	return parts
}

// minuteSpend is one provider's spend in one minute.
type minuteSpend struct {
	// attributed belongs to the minute's cells, and unattributed to viewers or times that no edge has reported.
	attributed, unattributed Amount
}

func (s *minuteSpend) sum() Amount {
	sum := s.attributed
	sum.add(s.unattributed)
	return sum
}

// spendByMinute maps the start of a minute and then a provider to its spend.
type spendByMinute map[clock.Millis]map[int]*minuteSpend

func (s spendByMinute) findOrCreate(start clock.Millis, provider int) *minuteSpend {
	if s[start] == nil {
		s[start] = map[int]*minuteSpend{}
	}
	if s[start][provider] == nil {
		s[start][provider] = &minuteSpend{}
	}
	return s[start][provider]
}

// apportionSpend divides each window's spend among its minutes, by the bitrates of the provider's viewers.
func (e *Event) apportionSpend(windows []Spend) spendByMinute {
	result := spendByMinute{}
	for _, spend := range windows {
		first := minutes.Truncate(spend.From)
		// Each minute has two weights: of its observed part, and of the rest.
		var weights []weight
		for start, until := first, min(spend.Until, e.Now); start < until; start += clock.Minute {
			observed, unobserved := e.estimateMinute(start, spend.Provider)
			overlap := float64(min(start+clock.Minute, until)-max(start, spend.From)) / float64(clock.Minute)
			weights = append(weights, observed.scale(overlap), unobserved.scale(overlap))
		}
		if !slices.ContainsFunc(weights, func(w weight) bool { return w.kilobits > 0 }) {
			result.findOrCreate(first, spend.Provider).unattributed.add(spend.Amount)
			continue
		}
		e.weighUnrecordedStart(spend, weights)
		for index, part := range divideAmount(spend.Amount, weights) {
			if part == (Amount{}) {
				continue
			}
			if target := result.findOrCreate(first+clock.Millis(index/2)*clock.Minute, spend.Provider); index%2 == 0 {
				target.attributed.add(part)
			} else {
				target.unattributed.add(part)
			}
		}
	}
	return result
}

// weighUnrecordedStart gives the minutes of spend before the first record, as after a restore, the bytes that the later
// weights do not explain. No record shows their rate.
func (e *Event) weighUnrecordedStart(spend Spend, weights []weight) {
	var recorded weight
	for _, w := range weights {
		recorded = weight{recorded.kilobits + w.kilobits, recorded.cost + w.cost}
	}
	first, from, until := minutes.Truncate(spend.From), max(spend.From, e.StartedAt), clock.Millis(e.Summaries[0].StartMs)
	unexplained := recorded.scale(max(0, float64(spend.ByteCount)/bytesPerKilobit/recorded.kilobits-1))
	for start := minutes.Truncate(from); start < until && from < until; start += clock.Minute {
		weights[2*((start-first)/clock.Minute)+1] = unexplained.scale(float64(start+clock.Minute-max(start, from)) / float64(until-from))
	}
}

func (e *Event) findSummary(start clock.Millis) (index int, found bool) {
	return slices.BinarySearchFunc(e.Summaries, int64(start), func(summary *message.MinuteSummary, target int64) int {
		return cmp.Compare(summary.StartMs, target)
	})
}

// estimateMinute returns the weight of provider in the observed part of a minute, and that of the rest at the same rate. A minute
// without a record has the lower rate of the records around it, or the last rate after the last record.
func (e *Event) estimateMinute(start clock.Millis, provider int) (observed, unobserved weight) {
	getRate := func(summary *message.MinuteSummary) weight {
		if provider >= len(summary.ProviderKilobits) {
			return weight{}
		}
		return weight{summary.ProviderKilobits[provider], summary.ProviderCosts[provider]}.scale(1 / summary.ObservedShare)
	}
	index, found := e.findSummary(start)
	switch {
	case found:
		rate, share := getRate(e.Summaries[index]), e.Summaries[index].ObservedShare
		return rate.scale(share), rate.scale(1 - share)
	case index == 0:
		return weight{}, weight{}
	}
	before, after := getRate(e.Summaries[index-1]), getRate(e.Summaries[min(index, len(e.Summaries)-1)])
	if after.kilobits < before.kilobits {
		return weight{}, after
	}
	return weight{}, before
}
