# With 10 s segments, a gate renewed after its ceiling had ended

An independent model-run test of the connectors found it. Viewers lost a rung for single segments, and in a freeze they fell to the lowest.

**Cause.** A gate renewed at the first download after 30 s, which can be a segment later. The ceiling lasts 40 s. In a freeze, a late renewal cannot restore the rung.

**Fix.** If a session's next download may come after the end of its ceiling, a timer renews the grant when that is due. The Worker also saves its session after each answer of an edge. It had saved only
after a response, so an eviction between two long segments could lose a renewal.

**Rejected.** Renewing at an earlier download would let a client shorten the interval, by which an edge finds a token at two gates.

**Cost.** Such a session can be renewed once after it has left, up to 1.5 segments later.

**Test.** `TestLongSegmentsDelayNoRenewal`.
