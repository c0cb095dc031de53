# A retired provider token kept its push stream

An independent model-run test of the operator's tools found it. The stream delivered grants 49 s after the retirement.

**Cause.** The token was checked only when the endless request began.

**Fix.** The edge checks it again at each heartbeat.

**Cost.** One hash a second for each stream.

**Tests.** `TestPushStreamEndsOnceItsTokenIsNoLongerAccepted`.
