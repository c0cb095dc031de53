# A cut that no player had received lowered a frozen ceiling

**Found by** a model-written load of 2,000 players, once in 8,738 directives of freezes.

**Symptom.** A module that reconnected every 2 s fell from 4500 to 365 kbit/s just after a freeze began.

**Cause.** An edge takes a closed socket's silence for an outage, and pushes a cut. While no ceiling may rise, that cut limits the session unless a peer's grant is provably later. A peer's times are
known only to within 750 ms, and the module had polled within that time.

**Fix.** A socket that opens with a peer's state from after the session's last report here is not limited by this edge's pushes. The module had left the old socket by then.

**Rejected.** Cancelling the review when a socket closes, which needs a call into the core for each closed connection.

**Cost.** None measured.

**Test.** `TestCutThatWasPushedToAClosedSocketLimitsNoLaterGrantOfAPeer`.
