// Package ledger is the replicated role that escrows the budget, prices money and distributes settings.
//
// # The promise
//
// Each shard has an account. Its liability bounds the credit that the shard may sell or has sold for each instant, and its seats the
// joiners that it may admit. For the current and every later budget window, the ledger keeps
//
//	spend so far + tokens in all buckets + (liabilities + seats + audience) until the window's end <= cap
//
// The audience counts at its floors and manifests. windowBudget.computeCommitted is the left side. allocate gives out only what it
// leaves of the cap, and checkPromise asserts the inequality before each round is proposed. No account names an edge or a session.
//
// # A round
//
// Once a second the leader builds a round, commits it, and only then replies to the shards.
//
//  1. Settle. The meters replace the liabilities up to a checkpoint, which refunds the credit that has expired unspent. Where a meter
//     is late, the grants that were sold for its PoP stand in for it (meter.go).
//  2. Count the audience: the sessions that report, those that have recently stopped, and those that only the meters show (audience.go).
//  3. Acknowledge. A shard that names its newest slice has given up all earlier ones, so its liability falls to that slice or to what it
//     has sold, whichever is higher. Otherwise a liability ends only with its instant.
//  4. Pace. The money that is left sets the spend price and the joiners' manifests. The promise does not depend on either.
//  5. Allocate. The free money goes to the shards tier by tier: admission, then ceilings, then reserves.
package ledger
