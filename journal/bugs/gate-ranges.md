# Range headers escaped the gate's bucket and ceiling

An independent model-run test of the connectors found it. With an empty `If-Range`, one session took 1,770 times its grant. `Range: bytes=0-N` got the
requested rendition under any ceiling.

**Cause.** The gate and nginx each read the headers. The gate took an empty `If-Range` for none, and only `bytes=0-` for the start of a segment.
Response headers, two of which echo the request's, were not charged.

**Fix.** The gate parses one plain range once, and refuses other forms with 416. Any `If-Range` is charged the whole file, and responses carry no
validator, so players send none. Headers are charged. The Worker checks the origin's length against the charge. The seeded test then found that nginx
adds its headers twice to a 416.

Forwarding only the charged range was rejected: nginx's file handler always reads the client's header, and a `Range` that is set for the origin can
poison `proxy_cache`.

**Cost.** 640 bytes of the bucket for each response. Requests for several ranges fail. Refusals are still not charged.

**Tests.** `TestNginxSendsAtMostTheChargedBytesAndLogsThem`, `TestNoRangeEscapesTheCeiling`, `TestWorkerSendsOnlyTheChargedRange`.
