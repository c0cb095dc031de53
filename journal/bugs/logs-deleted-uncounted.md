# Ledgers without a leader confirmed a log, and then deleted it

**Found by** a model-run test of the connectors. With windows of 10 s, 10 GB got status 200 while one ledger was dead and one had restarted. After the outage, `steer spend` had none of it.

**Cause.** Only a leader counts samples, and each replica deleted them by the time of day. A leader also closed a window by its own checkpoint, whether or not it had the other replicas' samples.

**Fix.** The meter commits `first_open_log_window`, and a replica deletes only what precedes that. The leader raises it once it has merged all that a majority had after the edges stopped confirming the window's lines.
A store with 3 windows more than a leader would leave it takes nothing from edges, so the senders get 503. An edge confirms no line whose window it or a ledger has dropped.

The same field fixes a fault that no release had: logs now count for 25 hours, so an upgrade would have reopened the windows whose samples the old release had deleted after 2 hours.

**Cost.** After an outage of 500 windows, the first round waits for the peers' samples. While a window waits to be closed, ledgers without samples exchange a message a second.

**Tests.** `TestConfirmedLineCountsAfterAnyTimeWithoutALeader`, `TestLedgersWithoutALeaderRefuseWhatTheyCannotKeep`, `TestLinesThatALedgerOrTheEdgeHasDroppedAreNotConfirmed`.
