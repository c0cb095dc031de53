# dash.js could not fail over to a gate that costs more

An independent model-run test of the connectors found it. When its PoP died, dash.js without the module stalled for 37 s of 45, although the cap did not bind. It came with
[the refusal of unpaid failovers](unpaid-failover.md).

**Cause.** The gate waits for a poll that names its PoP. dash.js also lists the dead one, from which it still requests the MPD, and the edge preferred the directed path of a list.

**Fix.** A listed PoP whose gate awaits payment has precedence, unless the player has just been moved away from it. The same case now has no stall.

**Cost.** One request to a costlier gated PoP makes the edge charge the session there.

**Test.** `TestPollThatAlsoListsTheDirectedPathPaysForAFailoverToACostlierGate`.
