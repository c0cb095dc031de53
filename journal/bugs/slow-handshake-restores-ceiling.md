# A slow handshake restored a ceiling

An independent model-run test of the edges let a poll lower the ceiling while a socket was opening at another edge. The socket's URL then brought the old one
back without telemetry.

**Cause.** The edge took that state for the newest.

**Fix.** The module reports its ceiling in `com.kiwara-cl` until the socket's first directive. For a client that does not, the edge takes its bitrate if the
state is over 1 s old. A state older than the edge's last reply is limited by that reply.

**Cost.** One more CMCD key.

**Tests.** `TestSocketThatOpensWithAnOldStateRestoresNoCeiling`.
