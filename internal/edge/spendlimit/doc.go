// Package spendlimit is the edge's side of the budget promise. Package spending has the cost model, which it shares with
// the ledger.
//
// # Credit
//
// A player.Grant limits a session's token bucket in three steps: its ceiling, one rung lower, and the floor. Each step is a spend
// rate. The edge pays for the part above the floor, second by second, from a pool of credit that it buys from a shard. Credit
// expires with its second, whether it was sold or not, and the meters then refund what was not spent. So nothing is ever returned,
// and the pool needs no disk.
//
// A renewal pays only for the increase over what the session has been sold. That includes the grant of another edge that it echoes,
// so a session that changes its edge moves no money.
//
// # Seats
//
// A floor has no end, because a player that reaches no edge plays on. Neither has the top of a manifest on a PoP without a gate.
// The ledger reserves both for the audience as a whole. A joiner takes a seat, which is a rate that the ledger has reserved in
// addition to that audience. A playing session is never refused its floor, but each further player of its token needs a seat.
//
// # Clients without a bucket
//
// A packed client without a bucket has the retry rate as its floor, lowest peak x (1 + segment_duration /
// retry_interval), and goes down one rung a second.
package spendlimit
