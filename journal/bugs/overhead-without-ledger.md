# An edge without the ledger raised the rate of a session's manifests (partly open)

**Found by** an independent model-run test of the [fix for ungated manifests](module-dvr-stalls.md). Without a confirmed budget, a playing session's cost may only stay or fall. The money came from the allowance, so the cap held.

**Cause.** The edge keeps no overhead for a gate's session, so it could not tell a raise from a renewal.

**Fix.** The gate sends the rate that it holds as `renewed_overhead_kbps`, and an edge without the ledger pays no more. Until a renewal is due, that is 0. A gate with a growing playlist asks every 3 s, and each
payment lasts 40 s, so paying the old rate each time would charge the allowance 13 times.

**Cost.** During an outage, a playlist's growth beyond the margin of 50% comes out of the session's media bucket, as it does for a module. An older gate omits the parameter, and is treated as before.

**What stays.** The first rate is still paid: `overhead-without-ledger`. A gate or a module measures it only once the session plays, so to the edge a joiner looks like a viewer whose cost rises.
Refusing it contradicts the promise that joins go on without the ledger: with no paid rate, a session with a long playlist cannot play in real time (`TestLongPlaylistIsServedOnlyAsFarAsItIsPaidFor`).
Paying only in a session's first seconds would stall each viewer that changes its edge or gate during the outage, since neither hands the rate over.

**Tests.** `TestEdgeWithoutTheLedgerRaisesNoOverheadAtAGate`, `TestGateOnlyRenewsItsOverheadWithoutTheLedger`; `TestUnconfirmedBudgetAddsNoOverhead` for what stays.
