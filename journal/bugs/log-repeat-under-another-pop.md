# A repeated log counted twice after a change of keys or hosts

**Found by** a model-run test of the connectors. 10 GB counted as 20 if the playback key was retired between two deliveries, or a PoP was given the log's host.

**Cause.** Lines were deduplicated within one PoP, and an edge selects the PoP by the token's present validity and the present hosts, regions and prices. A line of an unknown host did not count at all once its key was retired.

**Fix.** The samples of a window share an index, and each line has the second of its first arrival at a ledger. It counts only for the PoP of that arrival. [The options](../log-identity.md) are compared separately.
A line of an unknown host needs only a token's syntax.

**Cost.** One window of 140 full samples takes 265 MB instead of 240, and a message 11% more. Adding its 10 million lines took 6.3 to 8.6 s of CPU instead of 5.2 to 8.3, in three runs each on a busy machine.

**Tests.** `TestRepeatUnderAnotherPopCountsForTheFirstInAnyOrderOfMerges`, `TestRefusedLinesOfACutOffSiteCountOnceAfterTheirRepeat`, `TestLineOfAnUnknownHostCountsWithARetiredKey`.
