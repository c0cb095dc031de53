package ledger

import (
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// GetState returns the replica's applied state.
func (l *Ledger) GetState() *State { return l.state }

// GetRoundAt returns the time of the last applied round.
func (s *State) GetRoundAt() clock.Millis { return s.roundAt }

// GetAudienceRate returns Round.AudienceRate of the last applied round.
func (s *State) GetAudienceRate() money.Rate { return s.audienceRate }

// ComputeBounds returns what s claims of instant, which follows its last round: the highest spend rate of all
// directives, and the most that the window's bill and the backlog sum to, unreported failures aside.
func (s *State) ComputeBounds(instant clock.Millis) (rate money.Rate, spent money.Fractional) {
	totals := s.decodeAccounts(s.roundAt - spending.Guard).listTotals(s.audienceRate)
	for _, total := range totals {
		// Credit is dated by the clock of the edge that sells it.
		_, highestRate := total.FindRange(instant-clock.MaxSkew, instant+1)
		rate += highestRate
	}
	return rate, s.computeSpentBound(totals, instant)
}

// IsPending reports whether the cap was lowered below what is already committed. No slice grows while it is.
func (s WindowStatus) IsPending() bool { return s.Committed > s.Cap }
