# The request after a refused WebSocket upgrade was sometimes reset

**Found by** one failure of `TestServerMatchesTheDocument` in CI. A loop of its requests on shared cores repeated it within 32 to 154 rounds.

**Cause.** The WebSocket library answers a request without `Upgrade` with 400 on the hijacked connection, and the edge then closed that. The response had no `Connection: close`, so a client that had not seen the close yet kept the connection for a later request.

**Fix.** net/http answers such a request, and the connection stays open.

**Cost.** None.

**Test.** `TestPlainRequestForAWebSocketKeepsItsConnection`.
