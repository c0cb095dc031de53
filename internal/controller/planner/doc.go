// Package planner turns a shard's telemetry, the PoPs' totals and the price of money into leases, targets and bids.
//
// One plan has two parts:
//
//   - The regional part sets each PoP's target bitrate, congestion price and stall costs. It reads only totals over all
//     shards, so the shards of a region reach the same result without talking to each other. The policy mpc rolls each
//     PoP forward under sampled futures (rollout.go), and the baselines use a feedback rule (reactive.go).
//   - The cohort part sets each lease: ceilings from the budget, the ISP's speed on each provider, the costs of impaired
//     paths, and the weights from which edges draw the targets of moves.
//
// The regional part changes every second, and travels once per batch as message.PlanFigures. A lease is reissued only
// when it differs from its draft by more than a deadband. Nothing here depends on a channel's ladder: demand is a curve
// on the bitrate grid.
//
// # Adding an input
//
// A new measurement of the players passes from the player through the edge and the aggregator to buildRecord in package
// controller. The size of the last segment is an example to copy: search for SegmentBytes, SegmentSize and
// SegmentKilobits, in web/player, api/, the edge, internal/protocol, the aggregator, the planner and the plant.
//
// Other inputs have a shorter path:
//
//   - A fact about a PoP: CapacityShare in proto/planning.proto, internal/popagent/capacity/market.go,
//     internal/controller/planner/state.go.
//   - A tunable constant: internal/config/policy/parameters.go, internal/config/policy/defaults.go.
//   - A fact that the operator knows: internal/config/deployment.go, internal/config/validate.go.
//
// Run go generate ./internal/protocol/message after a change in proto/, and npm --prefix web run build after one in
// web/player. No guard changes. A measurement from a new source must carry its time, and buildRecord must include that
// time in the batch's oldest, or the freshness promise would not cover it.
//
// # The steps of the policy mpc
//
//  1. Sample eight futures of segment sizes and capacity. The audience is taken as constant.
//  2. Optimize each PoP's target bitrates over the horizon. A rollout turns load into download times, download times
//     into buffers, and buffers into stalls. It subtracts the price of money and of rung switches. Only the first step
//     is applied.
//  3. Price each PoP by the stalls that more load would cause there.
//  4. Price the loss of each provider and PoP. A module player needs an admission token to leave a dead PoP. Where the
//     others' headroom would not cover them, such players pay a cost, which moves some before anything fails.
//  5. Make headroom for viewers who wait or would gain much by moving, by lowering the targets of full PoPs.
//  6. Issue the targets and prices with the batch, and only those leases that have changed by more than a deadband.
package planner
