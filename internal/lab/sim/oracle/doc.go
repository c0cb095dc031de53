// Package oracle checks a simulation against what only the simulator knows. The checker must take the roles' word
// for the age of their telemetry and the state of their budget; the oracle sees the reports and messages themselves.
//
// # Checks
//
//   - freshness: A new decision, a higher ceiling or a premium path follows a measurement that an edge really had in
//     the last 15 s. That includes the ceilings at the gates. A stale or frozen ceiling falls by at most one rung,
//     unless its edge's credit, the pace, a limit, its lease, the price or headroom_kbps of a new PoP, or the expiry of
//     its grant explains more. Some whole-cluster tests accept none of these causes.
//   - budget: The bill, the credit and seats that are held or may be sold, and the sessions' floors fit the cap. With
//     each second's bytes at that second's price, the bill fits each round's bound and each window's cap. Each round
//     counts all credit. No shard sells beyond its slice, and no edge grants beyond what it has bought. A lowered cap
//     is pending while it is exceeded. After 5 s without the ledger, no edge raises a ceiling and no shard counts its
//     budget as confirmed.
//   - fencing: No edge applies a batch after a later epoch has sent one.
//   - liveness: After the last fault, decisions, replicas, admission tokens and money are back in time, and steer spend
//     matches the bill of each window, as far as true readings have reached the ledger. Nobody is refused for money
//     while the cap has enough, and no cohort for 6 s while its edge has money and tokens.
//   - override: No viewer is sent to a PoP against an override, and no ceiling rises in a freeze.
//   - crash: No process panics, or exits without a cause that a fault explains.
package oracle
