# Players without CMCD showed as playing 0 kbit/s

**Found by** an independent model-run test with stock players, as a lead.

**Cause.** The edge added an unreported bitrate as 0. That also lowered the mean and the cost of a mixed group, and ranked its cohort among the worst.

**Fix.** The edge counts such viewers apart. The mean is that of the others, and the cost is scaled to all. A group with no reported bitrate has neither figure in the API, the metrics, the page or `steer status`.

**Cost.** One field in each `Headcount`. An empty group lacks the two figures too.

**Test.** `TestViewerWithoutAReportedBitrateDoesNotCountAsZero`.
