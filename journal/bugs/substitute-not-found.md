# A late encoder made the gate answer 404 for a segment that existed

An independent model-run test of the connectors found it. The lowest rendition was published 1 s after the others.

**Cause.** The gate waited 400 ms for a substitute, and tried no other.

**Fix.** It takes a lower candidate at once, waits up to 2 s for the lowest, and then takes the next higher rendition that exists.

**Cost.** While an encoder is over 2 s late, only the bucket holds the ceiling.

**Tests.** `TestLateSubstituteIsNoErrorForASegmentThatExists`.
