# A ledger on the previous release diverged unnoticed

**Found by** an independent model-run test of the operator's tools.

**Symptom.** One ledger was left on a8c4d8d in an upgrade. It looked ready and could lead, but stored another snapshot than its peers, so `steer audit verify` later failed.
The old binary also opened a directory that the new one had used.

**Cause.** Records and messages had gained fields, which the old release ignores, but neither the protocol nor `raft.log` had a new version.

**Fix.** The nodes' RPC has a new name, so each release refuses the other's streams, and both log why. `raft.log` has version 2, which the old binary refuses. Each start rewrites that file.

**Rejected.** A version in the link's header: the old release would ignore it, and still accept the new one's records.

**Cost.** A return to a8c4d8d needs the backups from before the upgrade. `steer status` shows an old node only as silent, and its groups wait until it is upgraded.

**Tests.** `TestStreamOfAnEarlierReleaseIsRefused`, `TestOpeningAStoreOfVersion1LocksOutItsRelease`.
