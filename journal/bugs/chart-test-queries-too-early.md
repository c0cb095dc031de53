# The chart's test queried the bitrate too early

**Found by** `TestInstalledChartServesViewers`, in one run of CI on an overloaded machine: the query of the mean bitrate had no result.

**Cause,** from reading and from the run's times. The test waited until a ledger counted the viewers, which their joins achieve, and then required a result of each query at once. A bitrate needs a later poll, a status and a scrape.

**Fix.** The viewers poll until each query has a result, within the usual timeout. This change of a test had no independent review.
