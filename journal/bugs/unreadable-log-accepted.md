# A log that could not be read got 200

**Found by** an independent model-run test of the connectors. A gzip file without `Content-Encoding`, and gzip inside Firehose's records, counted nothing. A missing or malformed
byte count was 0, and one of 3 GB was 2.1 GB. Errors to Firehose were plain text. A slow upload of 64 MiB met the timeout of 30 s.

**Cause.** Every failure of a line was only counted, and the count had 31 bits.

**Fix.** gzip is recognized by its first bytes. A body with no line of the format gets 400, in Firehose's JSON if Firehose sent it. A bad or missing byte count makes the line invalid.
An upload may take 10 minutes. A line may have 1 MiB, since one viewer's headers could exceed 64 KiB and have the whole body refused.

In the same test, a token file with a byte order mark was refused, and `prometheus.yaml` lacked four of the example's nodes. Both are corrected.

**Cost.** An authenticated sender can hold a connection for longer.

**Test.** `TestGzipFilesAndRecordsAreRead`, `TestUnreadableBodyGetsAnErrorInFirehosesForm`, `TestLogMayTakeLongerThanTheServersReadTimeout`, `TestTokenFileMayHaveAByteOrderMark`,
`TestPrometheusScrapesEveryNodeOfTheExample`.
