# An old copy of a disk repeated the prepaid seats

Left open by the [first fix](prepaid-seats-reused.md), and shown in the edge's tests.

**Cause.** The erased file was the only record that players who do not report had used the seats.

**Fix.** A process announces its claim of the seats' version, and admits nobody until every peer has echoed it. The edges pass the claims on. One that
learns of another process's claim acts as if it had found no file, so the ledger keeps the first use reserved.

**Cost.** One more exchange with the peers before the first join, and a new field in `EdgeHealth`.

**Second fix.** A restart of all peers lost the claim. Each edge now stores the claims in `prepaid-claims.pb`, and confirms no floors until it has. So a peer whose disk
takes no write keeps an edge from its seats.

**What stays.** If the edge has no peer, or all peers have old or empty disks too, no process knows the claim: `prepaid_seats_on_old_disk`.
No fix is possible. With old copies of all disks and no ledger, a second start has exactly the state and the messages of the first, so
either both admit or neither does. Neither means no `prepaid_seats`, which is the default.

**Test.** `TestOldCopyOfADiskDoesNotRepeatThePrepaidAllowance`, also `…AfterAllPeersRestarted`. In `TestRestartsWithoutALedgerDoNotMultiplyThePrepaidFloorReservations`, the peer now echoes each claim.
