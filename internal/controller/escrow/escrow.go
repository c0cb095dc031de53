// Package escrow is a shard's side of the budget promise. The ledger gives the shard a slice, which is a spend rate as a function
// of time, and a number of seats. The shard's leader sells both to the edges that ask.
//
// The shard's replicated state has only sums: what it may sell, and what it has sold. The leader commits them before it replies, so
// no successor sells the same money again. No edge is named in them, and credit is never returned: it expires with its instant.
package escrow

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/protocol/message"
)

// Apply returns the state after the committed record. state is nil if the shard has no account.
func Apply(state, record *message.Escrow) *message.Escrow {
	next := proto.CloneOf(record)
	if state.GetOpenedAtMs() == record.OpenedAtMs {
		next.Slice = cmp.Or(record.Slice, state.GetSlice())
	}
	return next
}
