package ledger_test

// wasteAccount is a player's account of the bytes of failed requests. Each is either charged by an edge, which has answered
// the report that counted the failure, or repaid by the player, which requests only the lowest rung until it has saved
// as much of its ceiling. Failures thus cost at most one report interval's bytes beyond what the edges know of.
type wasteAccount struct {
	// unreportedKbit failed since the last report. countedKbit is the part of owedKbit that the last report counted.
	unreportedKbit, countedKbit, owedKbit int32
}

// RecordFailure adds a failed request above the lowest rung that received byteCount. Floors pay for the lowest rung.
func (w *wasteAccount) RecordFailure(byteCount int32) { w.unreportedKbit += (byteCount + 124) / 125 }

// RecordReport follows the sending of a report. countsFailures says that it has the failures since the previous one.
func (w *wasteAccount) RecordReport(countsFailures bool) {
	w.owedKbit += w.unreportedKbit
	w.countedKbit = 0
	if countsFailures {
		w.countedKbit = w.unreportedKbit
	}
	w.unreportedKbit = 0
}

// RecordReply follows a reply to the last report that has a ceiling.
func (w *wasteAccount) RecordReply() {
	w.owedKbit = max(0, w.owedKbit-w.countedKbit)
	w.countedKbit = 0
}

// RecordSaving follows a completed segment that was savedKbit smaller than the ceiling permitted.
func (w *wasteAccount) RecordSaving(savedKbit int32) {
	w.owedKbit = max(0, w.owedKbit-max(0, savedKbit))
}

// IsOwed reports whether the player must request the lowest rung.
func (w *wasteAccount) IsOwed() bool { return w.owedKbit > 0 }
