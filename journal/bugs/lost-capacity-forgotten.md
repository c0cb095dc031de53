# A PoP at 15% showed as healthy after a restart

**Found by** a model-run review of the status.

**Cause.** A PoP's earlier capacity lived only in the statuses of its pop-agent and the ledgers, so a restart of all of them made the low capacity the peak.

**Fix.** The ledgers save and exchange the peaks of the PoPs that are under half of theirs, with their incidents. The other peaks change every second, and the next report rebuilds them.

**Cost.** A new member `lost_peaks` in `history/incidents.pb`. A loss that begins while all those nodes are down is still missed.

**Tests.** `TestLostCapacityOutlastsARestartOfAllNodes`, and a case of `node_faults_test.go`.
