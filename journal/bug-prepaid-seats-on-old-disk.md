# An old copy of a disk repeated the prepaid seats

Left open by the [first fix](bug-prepaid-seats-reused.md), and shown in the edge's tests.

**Cause.** The erased file was the only record that players who do not report had used the seats.

**Fix.** A process announces its claim of the seats' version, and admits nobody until every peer has echoed it. The edges pass the claims on. One that
learns of another process's claim acts as if it had found no file, so the ledger keeps the first use reserved.

**Cost.** One more exchange with the peers before the first join, and a new field in `EdgeHealth`.

**What stays.** If the edge has no peer, or all peers have restarted since the first use, no process knows the claim: `prepaid_seats_on_old_disk`.
Storing the claims would not end that. With old copies of all disks and no ledger, a second start has exactly the state and the messages of the first, so
either both admit or neither does. Neither means no `prepaid_seats`, which is the default.

**Test.** `TestOldCopyOfADiskDoesNotRepeatThePrepaidAllowance`. In `TestRestartsWithoutALedgerDoNotMultiplyThePrepaidFloorReservations`, the peer now echoes each claim.
