# Replacing a ledger could stop its group for good

**Found by** two independent model-run tests, of replication and of the operator's tools. After `steer settings apply` replaced a ledger, one restart of another ended
all commits. So did a second replacement before the first successor ran, with no fault at all.

**Cause.** The settings revoked the old node at once, while it was still a voter. The majority check counted the previous file's nodes, not the voters.

**Fix.** A removed controller or ledger stays in the settings as a departing node, which may only replicate and fetch settings. It also starts when its file has dropped
it. Leaders report their members, and the ledger's leader commits the revocation once no group has the node. A change must keep a majority of the committed voters.

**Rejected.** Deciding locally, from each replica's own membership, needs no further settings version. But a recovering replica does not know its membership, so every
restart would have admitted the removed node again.

**Cost.** The revocation waits for the successor's catch-up, and for a leader in every group of the role. Each removal adds a settings version. `Settings` has two new
fields, and `NodeStatus` one. Old logs replay unchanged.

**Tests.** `internal/runtime/node/membership_test.go`, `TestProceduresSurviveAFaultAtEachStep`, `TestProceduresOnRealCluster`.
