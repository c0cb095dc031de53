# Browsers refused replies to requests with credentials

An independent model-run test of the connectors found it.

**Cause.** The allowed origin was always `*`.

**Fix.** `/v1/steer` and `/v1/cmcd` name the request's origin, and allow credentials. Neither reads a cookie.

**Cost.** One allocation and a longer header for each such poll; not measured.

**Tests.** `TestRequestWithAnOriginMayHaveCredentials`.
