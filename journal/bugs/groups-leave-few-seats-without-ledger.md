# Groups leave few seats while the ledger is down

**Open.** Expected failure `groups_leave_few_seats_without_ledger`.

**Found by** a model-run test of the fixes for ceiling groups.

**Symptom.** A constant audience plays shared playlists under a binding cap, and all ledgers die. 67% of the joins are refused, although each joiner only replaces a departure. The build before the standing rate also refuses them.

**Probable cause,** from reading the code. The groups' ceilings take the money that is not needed for present seats, and the ledger makes room for a joiner by a cut. Without the ledger a departure frees no seat, and a shard can only turn its unsold credit into seats.

**Test.** `TestMembersJoinInAnOutageOfTheLedger`.
