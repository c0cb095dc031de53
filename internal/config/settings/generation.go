package settings

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/protocol/message"
)

// GetGeneration returns the number of the version that the last restore of the ledger made, or 0.
func (s *Settings) GetGeneration() uint64 { return s.encoded.GetGeneration().GetNumber() }

// EncodeGeneration returns the bytes that the signature of the generation of encoded covers.
func EncodeGeneration(encoded *message.Settings) []byte {
	generation := encoded.GetGeneration()
	return fmt.Appendf(nil, "steer generation %d of history %d has the ledgers %q",
		generation.GetNumber(), encoded.GetRevision().GetHistoryId(), generation.GetLedgers())
}

// IsSupersededBy reports whether a restore of the ledger named ledger has followed s in the history of next, with a
// signature that verify accepts. A ledger that was removed after its restore cannot use that signature again, because the
// version of its removal exceeds the generation's number.
func (s *Settings) IsSupersededBy(next *message.Settings, ledger string, verify func(data, signature []byte) bool) bool {
	generation := next.GetGeneration()
	return s.Version != 0 && generation.GetNumber() > s.Version && next.GetRevision().GetHistoryId() == s.GetRevision().HistoryId &&
		slices.Contains(generation.Ledgers, ledger) && verify(EncodeGeneration(next), generation.Signature)
}
