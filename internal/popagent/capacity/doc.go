// Package capacity pools what all edges and shards know about one PoP, and estimates the PoP's usable capacity.
//
// A Market runs in the PoP's pop-agent, and has four inputs:
//
//   - Each edge sends an observation four times a second: its sessions on the PoP, and their queueing delays.
//   - Each shard sends a bid once per plan: its viewers by the bitrate that they would play with no ceiling.
//   - The PoP states a capacity, in its reports or in the deployment file.
//   - The agent probes the PoP's probe_url, if it has one.
//
// The stated capacity is only a prior. A Kalman filter learns the ratio of the usable capacity to it from the delays.
// Edges get the estimate in a signal. Shards get it in a share, with the sums over all bids and observations, so every
// shard solves the same problem and the gain of the loop does not depend on the number of shards.
//
// Measurements expire within telemetry.MaxAge. The filter's estimate lasts until a new measurement changes it. health.go
// says how a failure begins and ends.
//
// # Evidence
//
//   - Segment size: All viewers of a rendition fetch the same bytes. The first few reports of a new size show how the
//     load of every PoP is about to change.
//   - Usable capacity: Queueing delay, which is a download's time beyond what the session's own connection usually
//     needs. A Kalman filter turns a quantile of the delays into a correction of the capacity that the PoP reports or
//     declares. It does not fall in the 1 to 3 s after a pop-agent's start or an edge's loss, in which part of the load
//     is unknown.
//   - Dead PoP: Most requests get no bytes, most segments are overdue, or standard players fail over. A download ends
//     the ban; the PoP's own reports do not.
//   - Impaired peering: One ISP's sessions fail or slow down fivefold on one provider, while the PoP serves others. The
//     ISP leaves, and module players try the provider again first.
//   - Impaired last mile: The same, on every provider. Only sessions that are about to stall move.
//   - Provider speed: The rates of an ISP's new sessions, before the slow ones have moved.
//
// # Bans
//
// A dead PoP gets no viewers while that evidence is under 15 s old. Edges test it with a session that has a full
// buffer, which renews the evidence or ends the ban. Without new evidence, its state is unknown. If the audience has no
// fresh telemetry, as with passive players and late logs, the PoP is then used again at once. Otherwise each edge also
// tests it with one passive joiner in 30 s, and the ban ends after 2 minutes. A held lease keeps no joiner off a
// standard PoP for over 30 s.
package capacity
