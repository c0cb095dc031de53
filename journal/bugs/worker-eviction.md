# The Worker forgot a session's last burst

An independent model-run test of the connectors found it. With a `max_buffer` of 120 s, each pause of 45 s refilled the whole bucket.

**Cause.** A session was saved only by a request that came 5 s after the last save, on the assumption that a bucket is full by the time of an
eviction.

**Fix.** Each served request schedules a save within 5 s. The session now gets 0.99 times its grant.

**Cost.** One more write at the end of each burst.

**Tests.** `TestWorkerSavesTheLastChargesOfASession`.
