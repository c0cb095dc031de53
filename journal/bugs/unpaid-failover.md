# A gate served an unpaid failover to a costlier PoP

A model-run review of the history found that a541c69 had deleted this refusal and its test.

**Cause.** Every PoP of the region gave the floor, although it was reserved at the price of the session's own PoP.

**Fix.** A grant for a costlier PoP has the flag `AwaitsPayment`, and admits no arrival until a poll or the gate's renewal has paid. Initialization
segments pass, at the rate that the reservation pays for, because Shaka Player takes them from its first pathway. Without an edge, the pop-agent
compares the price with that of the token's first PoP, which may no longer be the session's.

Open: one token at several gates gets the floor from each until a renewal has forked it. While no edge answers, gates cannot tell that from a
failover, which must be served: a gate gets the same requests in both cases, and nothing from the other gate. So it must stall the failover or serve the second
client, unless a floor is reserved for each gate beforehand. [gate.md](../gate.md) has the options.

An attempt admitted a session only on the PoP that an edge had charged it for. The expected failure then passed, but every failover without an edge got 504
(`TestFailoverWithoutEdgesGetsTheFloor`), and every other would wait for a poll. It was dropped. Nor would it close the gap: the gate that the session leaves keeps its floor, because an edge cannot tell a dead
gate from one that is cut off. Under a cap that pays only for the floors, there is no money for both.

**Cost.** Such a failover waits for the player's next poll, or 0.5 s for a passive player. Without an edge it is refused.

**Tests.** `TestGateRefusesAnUnpaidFailoverToACostlierPop`, `TestFailoverToACostlierPopWaitsUntilItIsPaidFor`; `TestOneTokenAtTwoGatesGetsOneFloor` is
an expected failure.
