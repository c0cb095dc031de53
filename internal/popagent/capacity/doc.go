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
package capacity
