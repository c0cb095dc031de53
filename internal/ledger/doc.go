// Package ledger is the replicated role that escrows the budget, prices money and distributes settings.
//
// # The promise
//
// Each edge incarnation has an account, whose liability bounds what its sessions can spend at each instant. For the
// current and every later budget window, the ledger keeps
//
//	spend so far + tokens in all buckets + all liabilities until the window's end <= cap
//
// windowBudget.computeCommitted is the left side. allocate gives out only what it leaves of the cap, and checkPromise asserts
// the inequality before each round is proposed.
//
// In this package, a grant is the issue of an allowance to an edge (message.Grant), unless it is named as a session's
// or as an edge's own (player.Grant).
//
// # A round
//
// Once a second the leader builds a round, commits it, and only then replies to the edges.
//
//  1. Settle. The meters replace the liabilities up to a checkpoint, which refunds what was granted and not spent. Where
//     a meter is late, the edges' charges stand in for it. Where an edge is unreachable too, its liability does.
//  2. Acknowledge. An edge that names its newest allowance has given up all earlier ones, so its liability falls to that
//     allowance or its commitment, whichever is higher. A timeout never lowers a liability.
//  3. Release. Floor reservations are freed once they have expired and the meters show no player on them. A session that
//     a peer has adopted from an unreachable edge takes its whole charge out of that edge's account.
//  4. Pace. The money that is left sets the spend price. The promise does not depend on it.
//  5. Allocate. The free money goes to the edges tier by tier: admission, then ceilings, then reserves.
package ledger
