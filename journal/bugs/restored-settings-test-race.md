# The test of a restore waited for a transient version

Found by a run of the tests on two busy cores: in 1 run of 3, a restored controller had not stored the ledger's settings after a minute.

**Cause.** Each `steer restore` dates its own copy of the restored version, so the ledgers' copies differ. The leader supersedes them about a second after its election, as a run of
three restored ledgers of a8c4d8d shows. The test required every node to store the first of the two versions, which a slow node skips. The product was right.

**Fix.** `TestClusterRunsOnStoredData` waits for the restored content on every node, and for the restore's entry in the history.
