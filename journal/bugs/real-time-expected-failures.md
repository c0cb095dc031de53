# An expected failure failed CI because the product did well

**Found by** CI. `TestGatedPlayersUnderFaults/TargetJoins` expected fewer than 650 joins during an outage, and counted 652.

**Cause.** The count depends on real time: in 80 earlier samples its median was 575 and its highest value 647. `half_time_unspent_money` was of the same kind. `require.ExpectedFailure` also accepted
any error, so a test of unspent money would have passed with a bill over the cap.

**Fix.** Both run in virtual time, in `internal/lab/sim/systemtest/short_window_test.go`. The first has the stricter target that no joiner is refused; 69% are. The second keeps the limit of 0.85 of the cap, and spends 0.79.
The real-time tests keep every other assertion. Each expected failure now has a pattern for its message.

**Test.** `TestExpectedFailurePassesOnlyWithItsOwnSymptom`. The two simulations cost 7 s of one core.
