# The readings of a log lagged behind their times

**Found by** an independent model-run test of the core.

**Symptom.** Passive players joined steadily on a PoP whose log was its meter. Every line arrived within `log_delay`, after a delay that varied. The cap paid for 300 players, 353 were admitted, and the bill was 118% of the cap.

**Cause.** A reading paired the bytes that had arrived with the time of the newest line, and never gained the slower lines. While the audience grew, the deficit counted as departures, whose seats were sold again.

**Fix.** A reading is taken once the log is complete up to its time, from the lines' own times. The ledger keeps no counter of arrivals any more.

Beyond 8,192 lines in a window, those times come from a sample. Its noise alone let the bill reach 101% in the test. So a reading then covers at least a sixteenth of the window so far, and adds two standard deviations.
That affects only the measured audience. The spend still counts the lines.

**Test.** `TestLogWhoseDelaysVaryAdmitsNoPassivePlayersBeyondTheCap`: the bill was 118% with an exact and with a sampled log, and is now 98% and 96%. On real processes it is 96%.

**Cost.** With a sampled log, passive players are measured too high: by calculation, up to about 9% for a steady audience late in a window. Refunds follow up to 4 minutes later in an hourly one.
Exact sums by time, from the edges, would remove both.
