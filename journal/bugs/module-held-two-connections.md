# A module held two connections for five minutes

Found by a model-run test of the limits.

**Symptom.** 40 modules in Chromium held 80 connections, so a kickoff needed two files for each viewer.

**Cause.** A module polls before it opens its WebSocket, and the browser keeps the poll's connection. The same held for the connection that fetched `/v1/player.js`.

**Fix.** The edge closes a connection two TTLs after a module's poll, and 10 s after the module's download, unless another request follows or the client is a trusted proxy. The 40 modules now hold 40 connections.
A module whose socket breaks [no longer polls first](../reconnection.md).

**Cost.** A module without a WebSocket that skips two polls needs a new handshake.

**Tests.** `TestOnlyAModulesPollShortensTheIdleTimeout`, `TestShortIdleTimeoutLastsUntilTheNextRequest`.
