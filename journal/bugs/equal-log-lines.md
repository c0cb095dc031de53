# Different requests with equal log lines counted once

**Found by** an independent model-run test of the connectors. A viewer of a constant-bitrate stream in byte ranges had half of its bytes counted in the format `nginx`.

**Cause.** A line's identity was its text, and that format has whole seconds, no range and no request identifier.

**Fix.** If a line has no `request_id` and a time in whole seconds, its identity includes how often its text has occurred in the body. A repeated body still counts once.

Equal lines in two bodies cannot be told from a repeat: the edge gets the same bytes in both cases. The manual says to append `$request_id`, and `TestEqualLinesInTwoBodiesAreDistinctRequests` is an expected failure.

**Cost.** A map entry for each such line of a request. Not measured.

**Test.** `TestEqualLinesAreDistinctRequestsOnlyWithoutAnIdentifier`.
