# An idle premium PoP's counter kept the charges of a killed edge

**Found by** a model-run repetition of `TestBillStaysJustWithinTheCapUnderFaults` at 415a4daf. One run of 16 billed 0.813 of the cap, against a limit of 0.85. The eleven others that were read billed 0.93 to 0.95.

**Symptom.** An edge died at 183 s of a window of 240 s. The ledger's unattributed charges then grew to 22% of the cap, and were never refunded, although every meter reported promptly. The mean ceiling fell from rung index 3.1 to the lowest. No promise was broken.

**Cause.** Nine sessions had played on a premium PoP for 8 s, and the last of them left it as the edge died. The ledger cannot tell that from sessions which play on at a cut-off edge while their PoP's counter sticks.
So it kept all the [issued money](issued-money-forgotten.md) of that edge as spend, as if those few sessions could use the credit of 1,300.

**Fix.** An edge without the ledger raises no session's cost. So a premium PoP from which nobody reports keeps the unattributed charges only up to the rate of its own highest charges since its counter stopped.
A standard PoP still keeps all of them, because such an edge sends its joiners and failovers there.

| In the ledger's model, with 400 modules and a window of 4 minutes | Counted spend / bill, before and after | Bill / cap, before and after |
|---|---|---|
| 1 premium session leaves a killed edge | 1.098, 1.007 | 0.871, 0.940 |
| 20 do | 1.118, 1.052 | 0.858, 0.904 |
| 150 play on at a cut-off edge, and the counter sticks | 1.099, 1.097 | 0.892, 0.893 |

The test on real processes then passed 28 runs in a row, with bills of 0.93 to 0.94. The trigger is rare, so the model is the stronger evidence.

**Other options.** Trusting the counter counts under 99% of the bill if it has stuck. A limit of the top rung for each missing session needs no history, but is 8 to 16 times what these sessions played, and so would keep all the credit from about 45 sessions on.

**Cost.** If a premium PoP's counter sticks while all of its sessions are at a cut-off edge, what that edge adds there in its first 5 s, or by joiners that no standard PoP may take, is counted only once the counter rises. That already held for a premium PoP without any session.

**Tests.** `TestIdlePremiumPopKeepsLittleOfADeadEdgesCredit`, `TestStuckPremiumCounterKeepsTheCreditOfACutOffEdge`.
