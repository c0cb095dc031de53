# A gate kept its passive viewers on an edge that was cut off

Found by a model-run test of the clients and connectors.

**Symptom.** One of three edges lost its links to the nodes. Its passive viewers fell from 4,000 to 400 kbit/s within 4 minutes, and ignored `steer limit`.

**Cause.** An edge answered a gate whatever its health, and the gate prefers the edge of the last grant.

**Fix.** A renewal has the parameter `may_decline`, to which an edge answers 421 under the rule by which it redirects players and fails `/readyz`. Only if all edges that answer decline does the gate ask without it.

**Cost.** While all edges decline, a renewal takes three rounds of requests. An older edge ignores the parameter.

**Tests.** `TestUnhealthyEdgeDeclinesAGatesRenewal`, `TestRenewalUsesAnUnhealthyEdgeOnlyAsALastResort`.
