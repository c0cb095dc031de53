# An incident ended when its evidence did

**Found by** a model-run trial of the dashboard. A PoP stayed at a fifth of its capacity, but its incident showed as ended when a pop-agent died. After a drain of a dead
provider, the page said "Nothing needs attention". In virtual time, the first finding vanished for 16 to 20 s after a pop-agent's restart, and for up to 9 s after one of the aggregators or ledgers.

**Cause.** The capacity estimate returns to the reported capacity while no load tests it, and a new pop-agent starts there. Drained PoPs had no `pop_silent`. Lost evidence was
detected by the number of unknown PoPs, not by their names. A new pop-agent's PoPs were also called silent until their first report.

**Fix.** A measured fault stays open and unconfirmed until steering has used the PoP for 45 s, and then ends at the start of that time. A PoP that fell silent in service
keeps its finding through a drain, and one that was drained first gets a notice. Holding every finding that way was rejected on paper: healthy PoPs have findings of 3 to 21 s at 3,000
viewers, and each would have become an incident. So without a drain or a change of pop-agent, only one that has lasted 30 s is held.

**Cost.** A repaired PoP shows as degraded, and `steer_pop_impaired` stays 1, for 45 s more. One that gets under 10 viewers afterwards stays unconfirmed.

**Tests.** `internal/admin/incident/node_faults_test.go`, `internal/admin/status/evidence_test.go`, `TestDashboardEvidence`.
