// Package money is integer arithmetic on amounts, prices and spend rates. Costs round up and affordable rates
// round down.
package money

import (
	"math"
	"math/bits"

	"kiwara.example/steer/internal/runtime/clock"
)

// Micros is an amount in micro-dollars.
type Micros int64

// Price is micro-dollars per GB (10^9 bytes).
type Price int64

// RequestPrice is micro-dollars per million requests.
type RequestPrice int64

// Rate is a spend rate in units of 1 kbit/s at a Price of 1, so that bitrate x price is exact.
type Rate int64

const (
	bytesPerGB       = 1e9
	requestsPerPrice = 1e6
	// bitsPerGB converts Rate x milliseconds (bits x Price) to Micros.
	bitsPerGB = 8 * bytesPerGB
)

// FromDollars converts dollars to the nearest micro-dollar.
func FromDollars(dollars float64) Micros { return Micros(math.Round(dollars * 1e6)) }

// Dollars converts m for display.
func (m Micros) Dollars() float64 { return float64(m) / 1e6 }

// RateAt returns the spend rate of kbps at price p.
func (p Price) RateAt(kbps int64) Rate { return Rate(int64(p) * kbps) }

// CostOf returns the cost of byteCount bytes, rounded up.
func (p Price) CostOf(byteCount int64) Micros {
	return Micros(multiplyDivide(int64(p), byteCount, bytesPerGB, bytesPerGB-1))
}

// CostOf returns the cost of requestCount requests, rounded up.
func (p RequestPrice) CostOf(requestCount int64) Micros {
	return Micros(multiplyDivide(int64(p), requestCount, requestsPerPrice, requestsPerPrice-1))
}

// RateAt returns the spend rate of requestCount requests in each period, rounded up.
func (p RequestPrice) RateAt(requestCount int64, period clock.Millis) Rate {
	return Rate(multiplyDivide(int64(p), requestCount*(bitsPerGB/requestsPerPrice), uint64(period), uint64(period)-1))
}

// CostOver returns the cost of r during duration, rounded up. A negative duration costs 0.
func (r Rate) CostOver(duration clock.Millis) Micros {
	return Micros(multiplyDivide(int64(r), int64(duration), bitsPerGB, bitsPerGB-1))
}

// RateOver returns the highest rate that m pays for during duration, which must be positive.
func (m Micros) RateOver(duration clock.Millis) Rate {
	return Rate(multiplyDivide(int64(m), bitsPerGB, uint64(duration), 0))
}

// multiplyDivide returns (a x b + rounding) / divisor, saturating at math.MaxInt64. Negative factors count as 0.
func multiplyDivide(a, b int64, divisor, rounding uint64) int64 {
	high, low := bits.Mul64(uint64(max(a, 0)), uint64(max(b, 0)))
	low, carry := bits.Add64(low, rounding, 0)
	high += carry
	if high >= divisor {
		return math.MaxInt64
	}
	quotient, _ := bits.Div64(high, low, divisor)
	return int64(min(quotient, math.MaxInt64))
}

// Fractional is an amount in micro-dollars that has not been rounded yet. It holds sums of many small costs, which
// would be overstated if each were rounded up.
type Fractional float64

// RoundUp converts f to whole micro-dollars.
func (f Fractional) RoundUp() Micros { return Micros(math.Ceil(float64(f))) }

// RateOver returns the highest rate that f pays for during duration, which must be positive.
func (f Fractional) RateOver(duration clock.Millis) Rate {
	return Rate(min(max(float64(f), 0)*bitsPerGB/float64(duration), math.MaxInt64/4))
}

// FractionalCostOver returns the cost of r during duration.
func (r Rate) FractionalCostOver(duration clock.Millis) Fractional {
	return Fractional(float64(r) * float64(duration) * (1.0 / bitsPerGB))
}

// Scale returns r x factor, rounded toward zero.
func (r Rate) Scale(factor float64) Rate { return Rate(float64(r) * factor) }
