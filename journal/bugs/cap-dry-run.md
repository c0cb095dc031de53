# The dry run of a cap predicted no effect

Found by an independent model-run test of the operator's tools.

**Symptom.** `steer cap --dry-run` said that no viewer would get a lower bitrate. The same cap then lowered all 30.

**Cause.** The estimate knew only overrides.

**Fix.** The ledger computes the share of the current spend rate that the lower target does not pay for, in this window or the next. Each edge finds the common ceiling that
saves that share in its sample. It is an estimate: it leaves out the reserves, and the moves to cheaper PoPs. It costs 17 passes over the sample, in a dry run only.

**Test.** The dry run of a cap in `internal/admin/override_test.go`.
