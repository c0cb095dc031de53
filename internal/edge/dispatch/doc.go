// Package dispatch decides each session's path and ceiling inside an edge, within the lease of its cohort.
//
// The edge calls a Dispatcher in this order for every report, poll or log line:
//
//  1. Observe derives a download sample from the report. It updates the session's rate and buffer, the link between
//     its ISP and provider, and the window of its PoP.
//  2. Decide proposes a ceiling, and perhaps a move. The edge's guards may lower or refuse either.
//  3. RecordMove follows if the guards accepted a move.
//
// The ceiling is the lowest of three bitrates: the lease's, which the budget sets; the PoP's target, which the planner
// sets; and the one that the session's own buffer and rate make safe. A path's value is ln(bitrate) less the price of
// that bitrate and the path's costs. A session moves with a probability that grows with the gain in value, or at once
// if its path fails.
//
// Two slower loops feed the dispatcher. Each PoP's window goes to its pop-agent four times a second
// (BuildObservation), which returns the PoP's state, capacity and audience (RecordSignal). Each shard commits a plan
// once a second (RecordPlan). Between two plans, Tick lowers a target if segments have grown, viewers have arrived or
// capacity has fallen, and the edge then reviews that PoP's sessions (TakeAlertedPops).
//
// # Kinds of player
//
//   - Module. What the edge knows: Buffer, last segment and request in flight. What the edge does: Moves it after 1 s
//     without bytes, or after an error.
//   - Standard. What the edge knows: The throughput in each poll. What the edge does: Infers the buffer, also from the
//     queueing that others measure, and lowers the ceiling when a poll is overdue. Counts the player on its fallback as
//     soon as its PoP fails.
//   - Passive. What the edge knows: Log lines, if they are prompt. What the edge does: Sets its ceiling from them.
//     Without them, gives it the PoP's average target.
//     Without a gate either, models its load from its join (unseen.go).
//
// A target between two rungs gives the higher rung to a proportional share of the sessions, with hysteresis. A session
// returns to its previous path within 65 s only if the current one delivers nothing. Fallback pathways are drawn in
// proportion to capacity: another provider, then a neighboring region, and last a premium PoP if that has a gate.
//
// # Freshness and false reports
//
// Every measurement is dropped 8 s after it was taken. Decisions and fitted parameters last longer: leases, a PoP's
// capacity correction, a session's usual rate and a provider's speed. Only fresh measurements change them. While a
// region has no fresh lease or no confirmed budget, no ceiling may rise, so the edge lowers one only to prevent a
// stall, or by one rung while a dead PoP's viewers find no headroom. While a cohort has no fresh data, a PoP's target
// takes at most one rung from each of its sessions.
//
// Reports are weighted by the time since the session's previous one, so reporting more often gains nothing. Delays
// count by a quantile, and failures by their share. A session whose trouble follows it through two moves is left out of
// all evidence, and its further moves back off.
package dispatch
