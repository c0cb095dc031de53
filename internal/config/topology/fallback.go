package topology

// IsFallback reports whether every floor in the regions of pop is reserved at its price or above.
func (t *Topology) IsFallback(pop PopID) bool {
	return !t.Pops[pop].Premium && !t.Deployment.Pops[pop].Retired
}

// IsFloorPaid reports whether the floor of a session on paidPop pays for pop, which its region uses.
func (t *Topology) IsFloorPaid(paidPop, pop PopID) bool {
	return t.IsFallback(pop) || t.Pops[pop].Price <= t.Pops[paidPop].Price && t.Pops[pop].RequestPrice <= t.Pops[paidPop].RequestPrice
}
