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
// (handover.go), when that peer reaches more of the other roles, or when half of the edges get tokens for more PoPs
// (peers.go). If fewer do, it redirects only the sessions that wait for a token. A session takes its grant along, so no
// money has to move with it. An edge at its limit of connections gives way to a peer that is as healthy and has room, but only for new
// sessions.
//
// # Dating a report
//
// A report's echo names the clock of the edge that issued it. If no link has recently proven that clock, the edge drops
// the measurement and counts the grant as unpaid. A starting edge therefore leaves requests waiting, for at most 2
// s, until a pop-agent and a peer have told it which clocks they know. The ceiling that such a session holds follows from
// whatever enforces it: a module reports the age of its grant, and a gate the time that is left of it.
//
// Every summary and price names the oldest measurement behind it, and a batch names the oldest of those. An edge uses a
// lease as fresh for 14 s from that time, which leaves 1 s of the promised 15 s for clock offsets.
//
// A second tab starts from the ceiling of the first. The joiners of a held lease may use every PoP that the present
// overrides allow, at the held ceiling. They get a premium PoP only if no standard one is allowed.
//
// # Overload
//
// An edge is overloaded while its logic is over 70% busy, an event loop or the process's processors are over 85% busy,
// a batch waits 250 ms, or a handshake 850 ms. Time spent waiting for a processor counts as busy. Its memory may then
// double.
//
//   - First, it handles one report per session and report interval. The others of a batch get an empty
//     directive: no ceiling and no move. Joins, departures and reports of failed requests are always handled. Shown by:
//     steer_edge_skipped_reports_total.
//   - Then it stretches the interval, up to half the directive hold, and gives each player a time for its
//     next report that spreads the load evenly. Shown by: steer_edge_report_interval_seconds.
//   - At last it refuses a batch that has waited 500 ms. That has status 503.
//
// The interval shrinks by 10% a second once the load allows it, and the overload ends when all reports have fitted for
// 2 s. An edge also samples the events of a shard above 2 million a second. No total changes.
//
// # Pools
//
// A member is named POOL@NAME, with a random name unless you give a unique --name. Each node knows the members that it
// hears.
//
//   - A member starts: It answers no player until it has the settings and the freeze of every ledger, pop-agent and
//     controller that it reaches. It waits 2 s for all of them, and then needs one. It also waits until the other edges
//     know its clock (clocks.go).
//   - It gets SIGTERM: It hands over like a named edge. The nodes forget it 2 s after its exit.
//   - It is killed or cut off: steer status shows it as silent, and steer freeze as unconfirmed, for 15 s. Then it is
//     forgotten, and its viewers count only where they reconnect.
//   - Another member is better by the rule in readiness.go: It fails /readyz and closes its connections. An outage of
//     a whole role leaves all members ready.
//   - The pool has no member: The pool counts as one silent edge.
//
// Members do not talk to each other. Their pop-agents and controllers store the freeze, and relay it, the members'
// health (to named edges too) and the lists of live edges and of their clocks.
// Give the pop-agents an admin_address, so that steer freeze works without the
// ledgers.
//
// A member connects to the other nodes, which reply on that connection. Only the ledgers call it, at --admin-address,
// for the audience's breakdown and the preview of a change.
package edge
