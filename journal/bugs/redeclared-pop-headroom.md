# A PoP that was declared again got its headroom twice

An independent model-run test of the core let a declared PoP report, and rolled that back: 75 joins in 10 s for a headroom of 50.

**Cause.** The agent dropped its counts, but the takeover counted from the start of the edge's old lease.

**Fix.** A lease starts no earlier than the state that holds it, and an edge starts a new one when a PoP changes its kind.

**Cost.** Such a change pauses admission for one takeover.

**Tests.** `TestPopThatIsDeclaredAgainNeedsATakeover`.
