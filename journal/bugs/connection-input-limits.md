# Two input limits of the event loop

An independent model-run test of the connectors saw a reset in place of status 1009 for a message of 20 kB, and 601 header fields accepted.

**Cause.** A full read buffer closed the connection before any frame was parsed. Only net/http counted header fields.

**Fix.** The loop discards up to 256 KiB more and sends the close frame. It leaves a header beyond the limits to net/http.

**Cost.** One more pass over each header; not measured.

**Tests.** `TestMessageBeyondTheReadBufferGetsItsCloseStatus`, `TestEventLoopTakesAtMost100HeaderFields`.
