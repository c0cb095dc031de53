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
// allocate also leaves the money of a forecast of overhead, which is committed only as the meters show it (commitAudience).
//
// # A round
//
// Once a second the leader builds a round, commits it, and only then replies to the shards.
//
//  1. Settle. The meters replace the liabilities up to a checkpoint, which refunds the credit that has expired unspent. Where a meter
//     is late, the grants that were sold for its PoP stand in for it (meter.go).
//  2. Count the audience: the sessions that report, those that have stopped (silence.go, release.go), and those that only
//     the meters show (audience.go).
//  3. Acknowledge. A shard that names its newest slice has given up all earlier ones, so its liability falls to that slice or to what it
//     has sold, whichever is higher. Otherwise a liability ends only with its instant.
//  4. Pace. The money that is left sets the spend price and the joiners' manifests. The promise does not depend on either.
//  5. Allocate. The free money goes to the shards tier by tier: admission, then ceilings, then reserves.
//
// # A restore
//
//   - Decisions: Those after the backup are lost.
//   - Epochs and sequences: They skip past those that the edges have applied and stored, and at least to the Unix time,
//     so none is issued twice.
//   - Settings: The newest that any node still holds stay in force, and the ledger takes them back. Those of a node
//     that starts after a further change are merged. If no node has kept them, the backup's apply: check steer settings
//     history. nodes, replica_count and entries appended to the other lists come from the deployment file. The version
//     number skips to the Unix time in seconds.
//   - Freeze: It stays.
//   - Slices and credit: Each edge keeps a receipt of the ledger's last round. Its money counts as spent, except for
//     the slices of shards that still hold them. Once every shard reports, the rest ends with the edges' credit, within
//     145 s.
//   - The window's spend: The lower of two upper bounds: the newest receipt's plus all slices since, and the PoPs'
//     counters since the start of the window, which the pop-agents store. A counter that stands still while its PoP has
//     players, at the receipt or the resume, counts as missing. Bytes from before a lost change of price count at the
//     higher of the backup's price and that of their time.
//   - Earlier spend: The counters' increase since the backup is divided among the windows by time. For a PoP without a
//     reading in the backup, it starts at the first that its pop-agent has stored.
//
// If an edge has restarted or left, the receipts end at the loss. A time that neither they nor a PoP's counter covers
// then counts at twice that PoP's capacity, the most that the ledger ever bills. If that reaches the cap, as it can
// after the loss of every disk, viewers play at the lowest bitrate and joiners wait until the next window.
//
// If no edge has a receipt, paused players are unknown until they report or the meters show them. In the last minutes
// of a window whose cap binds, the bitrate falls until the resume, because the edges then hold little reserve.
//
// # Settings that return after a restore
//
// A node that was down during a restore may hold the last copy of a confirmed change. If the settings have changed
// meanwhile, the two are merged:
//
//   - Different fields or overrides: Both changes apply.
//   - One field: The later change applies. The last 128 changed entries of prefixes and of isp_by_asn are fields. An
//     earlier change, or one of more than 64 entries, counts for the whole table.
//   - Fields that exclude each other, such as a cap and a higher target: The later change applies. The node logs the
//     other as discarded.
//   - Appended entries: The lost ones go last. A lost region or PoP whose node is not in the settings goes to the first
//     node of that role. One that a later change makes invalid is logged as discarded.
//
// A window boundary that has passed does not move. A lost change of budget.realignments is discarded if it returns
// after a resume, and later than one minute before the time of an entry that it changes.
//
// steer settings history lists what was recovered. A version remembers its last 1,024 changed fields and overrides, so
// an older lost change is not merged. Nor is one that a8c4d8d made. Later settings in a directory that names no
// deployment may be a trial's, so they count only if most edges, aggregators and pop-agents have the same. Otherwise
// the node logs the change as set aside.
//
// # Seats
//
// Floors and manifests are reserved for the audience as a whole. A joiner takes a seat, which is its floor or its
// manifest's top. A floor is priced at the region's costliest standard PoP, so any of those can be a fallback. A
// premium PoP is bought at the move. Spare seats let the audience double and replace 330 s of departures, if a quarter
// of the remaining cap pays for that. A slice's last step has no end, so a shard without the ledger sells it as seats.
//
// Joiners may have taken the seats of an unreachable edge or shard. So those count as spend, and become silent floors
// when they expire.
//
// Silent floors count, up to their PoP's peak, until its meter shows that they have left or budget.media_url_lifetime
// has passed. A paused player keeps its seat for 20 min, or two windows if that is less. That time falls to 17 s (140 s
// behind a gate) as the audience grows from 35% to 45% of the cap; after it, the player resumes as a joiner does. If
// manifests fall faster than viewers usually leave, their earlier mean stays reserved for 15 to 30 min. A sudden fall
// also stays reserved beside the later joiners (pause.go). A seat has no end, so it must fit each scheduled cap of the next 7 days.
//
// # Pathways without a gate
//
// Without shared playlists, only its manifest limits a standard or passive player there.
//
//   - Standard, if a standard PoP of its region has no gate. Its manifest: Shortened. Its fallbacks: Any.
//   - Passive, on a gated PoP, with a second gated standard provider. Its manifest: The whole ladder. Its fallbacks:
//     Gated.
//   - Passive, otherwise. Its manifest: Shortened. Its fallbacks: Any.
//
// The edge chooses the top at which the devices and lines that it has measured play the lower of 90% of an equal share
// of the cap's rate and 85% of the standard capacity per viewer. Both count the regions' expected_viewers; the share
// counts at most four times the real audience, except in a burst. Tops shrink to the lowest rung as the audience grows
// from 90% to 98% of the money.
//
// # Ceiling groups
//
// The members of groups are counted, and priced at the rungs that the shards list (members.go). Each round issues the cost of a rung to
// which every shard cuts its groups, and a lower one up to which it may raise them. The audience includes that raise until every shard
// has later terms (group_rates.go).
//
// # The order of allocation
//
// Each second the ledger divides the free money in this order: waiting joiners, the next ceilings, spare seats, a
// quarter of the ceilings for a whole outage of the ledger, the reduced steps, the rest of that outage, the standing
// rate, and raises. A shard commits each sale before it replies. An edge buys from any shard, holds 75 s of its
// ceilings, and stores no money.
package ledger
