package message

import "slices"

// CopyState returns the fields of h by which edges compare themselves.
func (h *EdgeHealth) CopyState() *EdgeHealth {
	return &EdgeHealth{
		HasTokens: h.HasTokens, HasBatches: h.HasBatches, HasCredit: h.HasCredit,
		IsStarting: h.IsStarting, IsDraining: h.IsDraining, IsFull: h.IsFull, GrantedPops: h.GrantedPops,
	}
}

// HasSameState reports whether h and other, which may be nil, are equal in the fields of CopyState.
func (h *EdgeHealth) HasSameState(other *EdgeHealth) bool {
	listFlags := func(h *EdgeHealth) [6]bool {
		return [...]bool{h.GetHasTokens(), h.GetHasBatches(), h.GetHasCredit(), h.GetIsStarting(), h.GetIsDraining(), h.GetIsFull()}
	}
	return listFlags(h) == listFlags(other) && slices.Equal(h.GetGrantedPops(), other.GetGrantedPops())
}
