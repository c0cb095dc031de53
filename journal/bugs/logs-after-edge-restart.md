# Logs counted in addition to a stopped edge's liability

**Found by** an independent model-run test of the budget. After a graceful restart of the edges, `spent_dollars` was 104% of the cap for a bill of 44%.

**Cause.** Logged bytes were offset only against charges. The passive players of an earlier process have none: its liability stands for them.

**Fix.** That liability offsets the logs too.

**Test.** `TestLogsOfTheSessionsOfRestartedEdgesCountOnce`.
