# Nothing detects a node that still runs a8c4d8d

**Found by** an independent model-run test of the upgrade, which left one node on the old binary although the changelog forbids that.

**Symptom.** With one old ledger, `steer status` showed all nodes ready. After 9 minutes that ledger stored another snapshot than its peers, and after its upgrade
`steer audit verify` failed with `audit record 545 is altered (snapshot)`. An old edge never became ready, and answered joins with 429.

**Cause.** The links carry no release. The old ledger probably ignores the records' new fields; that was not traced.

**Change.** Only the changelog. Its steps now check the binary on each machine, name the symptoms, and give the repair. They compare checksums, because `steer version`
printed the same line for both builds of the test. A refusal in the link's handshake was not built.

**Test.** None in CI, which has no old binary. In one run on real processes, the ledger failed the verification, and passed it after a start on an empty directory.
