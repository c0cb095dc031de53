package message

// Add adds the counts of other, which may be nil, to a.
func (a *Audience) Add(other *Audience) {
	a.ViewerCount += other.GetViewerCount()
	a.StalledCount += other.GetStalledCount()
	a.BitrateSumKbps += other.GetBitrateSumKbps()
	a.PremiumCount += other.GetPremiumCount()
	a.SpendRate += other.GetSpendRate()
}
