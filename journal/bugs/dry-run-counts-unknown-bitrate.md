# A dry run took an unreported bitrate for 0

**Found by** an independent model-run test of the operator's tools. With 30 of 40 players sending no CMCD, a cap that more than halved the bitrate was said to lower that of 0 viewers.

**Cause.** The [fix for unknown bitrates](unknown-bitrate-counts-as-zero.md) changed the status, but not the edge's estimate or the ledger's spend rate in a dry run.

**Fix.** Both give such viewers the mean of the others on their edge. If none there reports a bitrate, the answer says how many it leaves out.

**Test.** `TestEffectOfAChangeCountsViewersWithoutAReportedBitrate`.
