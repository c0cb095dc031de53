# An edge with older settings answered a session of a new channel with 400

A maintainer saw it in `test/channels` on an overloaded machine, where an edge lacked an appended channel 2 s after `steer settings apply`.

**Cause.** The session API took its own settings as current. An edge that is cut off from the ledger gave that final answer for as long as the partition lasted.

**Fix.** While its budget is unconfirmed, an edge answers an unknown channel, or a `max_kbps` below its lowest rung, with 503 and the same message.

**What stays.** An edge that hears from the ledger still answers 400 in the moment before new settings reach it. Answering 503 always would make a backend retry a misspelled channel for ever.

**Cost.** During an outage of the ledger, a misspelled channel gets 503.

**Tests.** `TestEdgeWithoutTheLedgerGivesNoFinalRefusalForAChannel`.
