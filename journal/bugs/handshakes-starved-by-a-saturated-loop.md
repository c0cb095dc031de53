# A saturated event loop starved the handshakes

Found by a model-run test of the limits, as a lead.

**Symptom.** An overloaded edge completed 30 handshakes a second and dropped 2,700, those of backends and gates among them.

**Cause.** A loop with a full batch never slept, so only Go's preemption gave its processor away, every 10 ms. Handshakes start one after another, and each waited for 2.3 of those time slices.

**Fix.** While a client waits for its handshake, a loop sleeps for at least a third of each batch's time, up to a tick. The first version had no such limit, and a model-run test of it found that a pause of 9 s cost 3 s more. `BenchmarkHandshakesBesideASaturatedLoop`, whose clients share the one processor, went from 41 and 40 a second to 172, 155 and 146.

**Cost.** A saturated loop loses a quarter of its time while handshakes wait. [An overloaded cluster](../reconnection.md#overload) shows the sum of both.

**Tests.** `TestSaturatedLoopSleepsWhileHandshakesWait`.
