# The module slowed low-latency HLS

Found by an independent model-run test of the connectors.

**Symptom.** hls.js played at 0.9 times the speed on a stream with parts.

**Cause.** Only chunked DASH segments marked a stream as low-latency.

**Fix.** A request for a part does too.

**Cost.** None.

**Test.** `web/test/sessions.test.js`.
