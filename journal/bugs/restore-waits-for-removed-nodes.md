# A restore waited for removed nodes, and took too much from the file

Found by an independent model-run test of the fixes to membership and restores, before their release.

**Symptom.** Ledgers that were restored from a backup older than two replacements waited for the replaced ones for ever. So did restored controllers whose predecessors were still departing.
A restore also took `prepaid_seats` from the file, beside a cap that did not pay for them, and refused a file in which a removed node's name had another role.

**Cause.** The restored settings listed the backup's nodes as departing, and a recovery asks those whether the group has moved on. The nodes came whole from the file, and were
checked as one change of the backup's.

**Fix.** A restored replica asks no other nodes, since the operator chose its voters and its log halts. The backup's former ledgers are not departing. Seats stay as the settings
have them, and roles are not compared across skipped versions.

A removed ledger that still ran also split the history in 4 of 11 restores. A restored replica that had copied another voter's log no longer knew that it was restored, and then
copied the removed ledger's longer log. It now remembers that until its recovery ends.

**Cost.** An edge that only the file has gets no seats until the file is applied.

**Tests.** `TestRestoreKeepsItsSeatsAndReadmitsNoFormerNode`, `TestRestoredGroupDoesNotWaitForFormerMembers`, `TestRestoredGroupCopiesNoLogOfAFormerMember`.
