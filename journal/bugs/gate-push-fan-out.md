# Each gate got all grants of its PoP

**Found by** a model-run test of limits. With 51 gates and 24,000 viewers, the edges sent about 60,000 grants a second in place of 2,000, and the gates took 2.1 cores without a request.

**Cause.** An edge did not know which gate serves a session, and signed each grant again for each stream. Only the load generator filtered, by a prefix that real sessions do not have.
A backlog on a stream also dropped grants without counting them.

**Fix.** Gates [subscribe to their sessions](../gate-subscriptions.md), and a grant is signed once. The generator uses the gate's code, and `session_prefix` is gone.

**Cost.** A session that changes its server needs an edge for its grant. A mere extension reaches its gate up to 1 s later, so an edge that dies leaves some ceilings one renewal shorter.

**Test.** `TestGrantIsSignedOnceAndGoesOnlyToItsGate`, and the others in `gate_routes_test.go`.
