# An ended incident changed, and ledgers disagreed about it

**Found by** a model-run trial of the dashboard.

**Cause.** Any finding about the same subject reopened the incident at once, even one that a single ledger saw for a second. Records that were about as well observed never replaced each other.

**Fix.** Only a finding that could start an incident reopens one. Ended records have a total order, so all ledgers keep the same. Seconds without confirmation no longer count as observed,
so a ledger's old open record cannot outrank the true end. The effects are still completed for a minute after the end, as the last frames arrive.

**Cost.** A relapse shows in its incident after 6 or 30 s. The finding itself shows at once.

**Tests.** `internal/admin/incident/tracker_test.go` and `node_faults_test.go`.
