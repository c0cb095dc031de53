# Adopted sessions returned to their previous path after 8 s

An independent model-run test of the core stopped an edge after a drain, and 100 of 100 sessions went back.

**Cause.** Only the first edge knew of the move.

**Fix.** An edge takes the last move from the signed state.

**Cost.** None.

**Tests.** `TestAdoptedSessionDoesNotReturnToItsPreviousPathWithin65Seconds`.
