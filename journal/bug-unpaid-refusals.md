# Replies to requests without a token exceeded the cap (partly open)

An independent model-run test of the connectors found it. 50,000 preflights with 16 kB of CORS headers each were metered as 164% of the cap.

**Cause.** Every response repeated those headers, and only the served ones are charged.

**Fix.** nginx and the Worker repeat a value only up to 400 bytes.

**Open.** Any reply has bytes, and a client without a session has no grant. A gate that closed the connection instead would still send a TLS handshake.

**Cost.** A page whose custom header names exceed 400 bytes fails its preflight.

**Test.** `TestRequestWithoutAGrantCostsNothing`, whose last part is an expected failure.
