package roletest

import (
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller/escrow"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// ShardLeader is the controller of NewDeployment.
	ShardLeader topology.NodeID = "controller-1"
	// AmpleRate pays for any number of sessions.
	AmpleRate money.Rate = 1e14
)

// Shard sells credit to the edges under test with the product's escrow.Seller. The test takes the ledger's part.
type Shard struct {
	// Slice, SeatLimit and Terms take effect with the next RunRound.
	Slice     spending.Schedule
	SeatLimit money.Rate
	Terms     *message.BudgetTerms

	seller *escrow.Seller
	state  *message.Escrow
	outbox *Outbox
}

// NewShard returns a shard that has ample money from its first RunRound on.
func NewShard() *Shard {
	env, outbox := NewEnvironment(ShardLeader, 1)
	state := &message.Escrow{OpenedAtMs: int64(Start)}
	return &Shard{
		Slice: spending.NewConstant(AmpleRate), SeatLimit: AmpleRate,
		Terms:  &message.BudgetTerms{IdleLengthMs: int64(10 * clock.Minute), ViewerRate: int64(AmpleRate), RoomShare: 0.5, RoomRate: int64(AmpleRate / 1000)},
		seller: escrow.NewSeller(Start, env, 0, state), state: state, outbox: outbox,
	}
}

// RunRound delivers the reply of a ledger round at now.
func (s *Shard) RunRound(now clock.Millis) {
	terms := proto.CloneOf(s.Terms)
	terms.RoundAtMs = int64(now)
	s.seller.RecordReply(&message.SliceReply{Terms: terms, Slice: &message.Slice{
		OpenedAtMs: s.state.OpenedAtMs, Version: int64(now), Schedule: s.Slice.Encode(), SeatLimit: int64(s.SeatLimit), ValidUntilMs: int64(now + clock.Hour),
	}})
}

// TakeRequests moves the credit requests of edge from outbox to the shard, and returns them.
func (s *Shard) TakeRequests(now clock.Millis, edge topology.NodeID, outbox *Outbox) []Sent[*message.CreditRequest] {
	requests := Take[*message.CreditRequest](outbox)
	for _, sent := range requests {
		s.seller.RecordRequest(now, edge, sent.Payload)
	}
	return requests
}

// Sell commits the next sale, if one is due, and returns its replies.
func (s *Shard) Sell(now clock.Millis) []Sent[*message.Credit] {
	if record := s.seller.BuildRecord(now); record != nil {
		s.state = escrow.Apply(s.state, record)
		s.seller.Commit(s.state)
	}
	return Take[*message.Credit](s.outbox)
}

// GetState returns the shard's committed sums.
func (s *Shard) GetState() *message.Escrow { return s.state }
