# A handover lost the answers to offers

An independent model-run test of the edges repeated four offers after a graceful restart. Three were no longer acknowledged, and 145 viewers joined where the
PoP knew of a headroom of 2.

**Cause.** The snapshot omitted the acknowledgements.

**Fix.** The snapshot has them. An agent that has answered such a retry before the snapshot arrived discards the snapshot, and does a takeover.

**Cost.** Up to 30 more entries for each PoP in a snapshot.

**Tests.** `TestRetryOfAnOfferGetsTheSameAnswerAfterAHandoverOrNoTokensFollowIt`.
