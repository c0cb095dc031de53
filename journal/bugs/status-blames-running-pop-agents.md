# The status said that running pop-agents do not report

**Found by** an independent model-run test of the connectors, after it had killed all edges of declared PoPs.

**Cause.** A pop-agent has data of a declared PoP only while an edge leases it the headroom. That PoP's state is rightly unknown, but the finding read as if its pop-agents were down.

**Fix.** The finding says that the data is missing, and the runbook names this cause. Only text changed, so there is no test.
