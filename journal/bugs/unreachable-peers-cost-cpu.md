# A node asked for a stream to each unreachable peer 20 times a second

**Found by** a model-run rehearsal with 477 edges, after the loss of a site.

**Symptom.** An edge with 50 unreachable peers spent 11% of its profile on streams that failed at once. The CPU time of the pop-agents that were cut off rose by half, although they had no work.

**Cause.** While gRPC redials, it refuses every new stream. The sender tried again after 50 ms, and gRPC formatted the error each time.

**Fix.** The sender waits until the connection's state changes, or for 1 s, after which it logs the failure and drops expired messages.

**Cost.** None that we measured. An expired message can stay in memory 1 s longer.

**Test.** `TestSenderOpensFewStreamsToAnUnreachablePeer`, which counts 42 attempts without the fix, and allows 4.
