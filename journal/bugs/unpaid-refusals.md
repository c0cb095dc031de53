# Replies to requests without a token exceeded the cap (partly open)

An independent model-run test of the connectors found it. 50,000 preflights with 16 kB of CORS headers each were metered as 164% of the cap.

**Cause.** Every response repeated those headers, and only the served ones are charged.

**Fix.** nginx and the Worker repeat a value only up to 400 bytes.

**Second fix.** nginx logged only requests whose token it had read. Its replies to any other path, to a tab in a header and to a malformed request were on no meter. It now logs
every response on the public port, and the reporter meters those lines without shipping them. Only a preflight has a preflight's headers, and an error page has no version or padding.
Without `Origin`, each of six kinds of refusal has at most 480 bytes.

**Open.** Any reply has bytes, and a client without a session has no grant. A gate cannot know that before it has read the request, and so before its TLS handshake.

**Failed attempt.** With `return 444`, nginx closes the connection in place of a refusal, and logs 0 bytes. A client that reconnected got 1,006 bytes of TCP payload for each request, against 503
with the refusal. That would double the bytes, and hide them from the meter.

**Cost.** A page whose custom header names exceed 400 bytes fails its preflight. Scanners and health checks add lines to the log.

**Tests.** `TestNginxLogsEveryRefusalAndKeepsItShort`, `TestLineWithoutATokenIsMeteredAndNotShipped`, and `TestRequestWithoutAGrantCostsNothing`, whose last part is an expected failure.
