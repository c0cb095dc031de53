// Package edge is the role that answers each player report with a directive, within its leases, its credit and its
// admission tokens.
//
// # Three permissions
//
// An edge asks no other node while it answers a report. It obtains three kinds of permission in advance, and each one
// expires or stops growing when its source is unreachable.
//
//	from a shard's leader   a lease for each cohort: paths, weights and ceilings    leases.go
//	from any shard          credit that expires, and seats for joiners              spendlimit.SpendLimiter
//	from a pop-agent        admission tokens: the arrivals that a PoP has room for  tokens.go
//
// The core stores nothing. After a restart it gets new permissions, and rebuilds its sessions from their next reports.
//
// # A report
//
// HandleReports takes the reports of module players. Package polling converts the polls of standard players and the log
// lines of passive ones, so all kinds share one session table and these steps (reports.go):
//
//  1. Find the session and its cohort's lease.
//  2. Date the report. It echoes the issue time of the player's last directive, and the time elapsed since. The time of
//     arrival is not used, because a report can wait in a queue for any time. A fresh measurement goes to the aggregators.
//  3. The dispatcher proposes a path and a ceiling. It optimizes quality, and no promise depends on it.
//  4. The guards reduce the proposal to what the three permissions allow (guard.go). Neither the ceiling nor the cost rises
//     without fresh telemetry and a confirmed budget, or in a freeze (dispatch.Request.MayRaise). A move takes an
//     admission token, and each grant is paid from the credit.
//
// The edge repeats steps 3 and 4 without a report when a session's review is due or its PoP is failing (review.go), and
// queues the result as a push (push.go).
//
// # Fencing
//
// A deposed leader can still send batches of leases, and its messages can be delayed for any time. The edge therefore
// accepts only a batch that echoes a recent nonce of its own.
//
//	edge                                      shard's leader
//	 |-- EdgeHeartbeat: nonce -------------------->|  proposes a record, and waits for its commit
//	 |<-- Batch: nonce, epoch, number, leases -----|  the commit proves that it led after the nonce's creation
//
// leaseTable.apply rejects a batch if its nonce is older than lease.NonceLifetime on the edge's own clock, if its epoch or
// a cohort's sequence is lower than one already applied, if its number is not higher, or if its telemetry is too old.
//
// # Peers
//
// The edges of a region exchange their health. An edge redirects its players to a peer while it starts or stops
// (handover.go), or when that peer reaches more of the other roles (peers.go). A session takes its grant along, so no
// money has to move with it.
package edge
