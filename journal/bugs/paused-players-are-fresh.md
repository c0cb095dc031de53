# Paused players kept their cohort fresh

An independent model-run test of the edges saw ceilings rise on throughput that was 60 s old.

**Cause.** A player repeats its estimate in each poll, and the edge dated it by the poll.

**Fix.** The aggregators get an estimate with the time at which it last changed, and nothing of a player that declares a pause. The dispatcher still sees
repeats, which show an overdue segment.

**Cost.** A cohort whose players report only an estimate that never changes is held. The oracle's liveness check no longer expects a decision from a repeated estimate.

**Tests.** `TestValuesOfAPlayerThatDownloadsNothingAreNotForwarded`.
