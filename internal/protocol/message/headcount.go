package message

// Add adds the counts of other, which may be nil, to h.
func (h *Headcount) Add(other *Headcount) {
	h.ViewerCount += other.GetViewerCount()
	h.StalledCount += other.GetStalledCount()
	h.BitrateSumKbps += other.GetBitrateSumKbps()
	h.PremiumCount += other.GetPremiumCount()
	h.UnmeasuredCount += other.GetUnmeasuredCount()
	h.UnknownBitrateCount += other.GetUnknownBitrateCount()
	h.SpendRate += other.GetSpendRate()
	h.PassiveCount += other.GetPassiveCount()
	h.RefusedCount += other.GetRefusedCount()
}
