# WebSocket pings stalled an event loop

An independent model-run test of the connectors sent 16 Mbit/s of pings on one token, and another player's polls took over 1 s.

**Cause.** Each ping cost a system call.

**Fix.** All pongs of one read leave in one write. The polls then took 4 ms at the median and 146 ms at most.

**Tried.** Answering only the last ping is allowed by RFC 6455, but a client that counts its pongs would wait for ever.

**Cost.** None.

**Tests.** `TestAllPingsOfOneReadAreAnsweredInOneWrite`.
