# `steer compare` let `static` win on money that it did not have

**Found by** a model-run trial of the command. In a run of half a budget window, `static` was on course to spend 148% of the cap, and was named best.

**Cause.** Its top rung was chosen against the whole window's cap. The page also described only the first scenario, labels used only the files' names, and the error for an unknown policy
came from the planner, which has no `static`.

**Fix.** A short run reports `projected_spend_ratio`, which chooses the top rung and has its own row. A `static` run above the cap's rate does not compete. The page describes each file, and
files of one name are labelled by their paths.

**Cost.** Figures of `static` in runs shorter than a window are lower than before.

**Tests.** `internal/lab/sim/compare/variant_test.go`, `cmd/steer/compare_test.go`.
