# A change of prices let an adoption release more than its issuer kept

**Found by** `steer fuzz`, seeds 147 and 3294. Neither exceeded the cap.

| Seed | Cause | Fix |
|---|---|---|
| 147 | The adopter valued the grant at the new price of the PoP that had been cheapest before the change. | It takes the cheapest PoP when it reports the adoption. |
| 3294 | After a price cut, an issuer that had missed a round lowered floors that the ledger had released at the earlier price. | The difference stays charged until the ledger has answered. |

Two other seeds were errors of the oracle. In 3665 it expected an answer to a report that was refused just before its edge's restart, in the same millisecond. In 5276
it expected the ledger to apply the readings of a pop-agent whose clock was 413 ms off.

**Test.** All four are in `internal/lab/sim/fuzz/failed_seeds_test.go`.
