package planner

// groupSpendShare is the part of Input.ViewerKbps that the members of groups spend. The ledger reserves their spend until the window's
// end, so the rest leaves room for joiners, and for the errors of the demand.
const groupSpendShare = 0.92

// listGroupCeilings returns Output.GroupKbps. It predicts the spend instead of following the measured one, since late meters show a change
// of the passive players' ceilings only after minutes.
func (s *shardState) listGroupCeilings() []float64 {
	if !s.topology.Regions[s.topology.Shards[s.id].Region].HasSharedPlaylists {
		return nil
	}
	ceilings := make([]float64, len(s.topology.Pops))
	encoding := s.topology.GetMainChannel().Encoding
	for index := range s.paths {
		p := &s.paths[index]
		meanKbps := (groupSpendShare*s.ViewerKbps-p.feeKbps)/p.priceRatio/(1+encoding.OverheadRatio) - float64(encoding.AudioKbps+encoding.ReloadKbps)
		ceilings[p.pop] = s.demand.findTarget(meanKbps)
	}
	return ceilings
}
