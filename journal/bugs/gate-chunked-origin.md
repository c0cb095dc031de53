# A session took 18 times its grant from an origin without lengths

An independent model-run test of the connectors found it. The stream map had been written while the channel showed a still picture.

**Cause.** The estimate was the size of one sampled segment, and was dropped if no `HEAD` ever stated the length.

**Fix.** The estimate is at least the declared bandwidth. No estimate is dropped: with six pending, the next request reads the oldest file to its end,
and charges its size. The session now gets 0.96 times its grant.

**Cost.** Such an origin is read twice for each segment request.

**Tests.** `TestSegmentsOfAnOriginWithoutLengthsAreChargedTheirTrueSize`.
