// Package experience defines the sums over sessions from which the ledgers compare a canary's arms and export an event. An edge
// adds to them in its sweep over the sessions, so they cost nothing per report.
package experience

import (
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/nodestatus"
)

// The indices of Totals. Stored data has this order.
const (
	ViewerSeconds = iota
	// StateSeconds is the part of ViewerSeconds in which a stall would have been known, and StalledSeconds a part of that.
	StateSeconds
	StalledSeconds
	// BitrateSeconds is the playing time with a reported bitrate, and Kilobits the integral of that bitrate.
	BitrateSeconds
	Kilobits
	// Cost is the integral of bitrate x price, as a money.Rate times seconds. It includes AssumedKilobits.
	Cost
	// AssumedKilobits stands in for Kilobits in the playing time without a reported bitrate.
	AssumedKilobits
	// StartCount is the number of joiners whose start of playback was seen, and StartupMs the sum of their waits.
	StartCount
	StartupMs
	totalCount
)

// Totals are mergeable sums over viewer time.
type Totals [totalCount]float64

// AddSession counts seconds of session, whose path has price.
func (t *Totals) AddSession(session *nodestatus.Session, price money.Price, seconds float64) {
	t[ViewerSeconds] += seconds
	if session.IsStalled || session.IsWaiting {
		t[StateSeconds] += seconds
		t[StalledSeconds] += seconds
		return
	}
	if session.HasState {
		t[StateSeconds] += seconds
	}
	if session.BitrateKbps != 0 {
		kilobits := float64(session.BitrateKbps) * seconds
		t[BitrateSeconds] += seconds
		t[Kilobits] += kilobits
		t[Cost] += kilobits * float64(price)
	}
}

// AddAssumedUse counts kilobits at price for a viewer who reports no bitrate.
func (t *Totals) AddAssumedUse(kilobits float64, price money.Price) {
	t[AssumedKilobits] += kilobits
	t[Cost] += kilobits * float64(price)
}

// SumKilobits returns the estimate of what the viewers have downloaded.
func (t *Totals) SumKilobits() float64 { return t[Kilobits] + t[AssumedKilobits] }

// AddScaled adds other x factor to t.
func (t *Totals) AddScaled(other *Totals, factor float64) {
	for index, value := range other {
		t[index] += value * factor
	}
}
