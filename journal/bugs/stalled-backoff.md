# A stalled module was slow to find a recovered PoP

Found by an independent model-run test of the demo.

**Symptom.** After both origins had been throttled for 60 s, and the unused one healed, players stayed on the other for 40 to 43 s.

**Cause.** Failovers that do not help back off to 96 s, and only a move shows that a path has recovered.

**Fix.** The backoff is at most 12 s for a module with under a segment of buffer, on a path that cannot carry the lowest rung. The four players then took 5 to 7 s.

**Cost.** A viewer whose own link is that slow spends an admission token every 12 s.

**Test.** `TestModuleWithoutABufferKeepsTryingOtherPaths`.
