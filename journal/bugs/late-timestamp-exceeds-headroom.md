# A test saw a gate serve 101 arrivals under a headroom of 100

**Found by** CI, in one run of four of `TestRestoreAndRollingRestartNearTheCap`, on a loaded machine and before any fault. That run's record was not kept.

**Cause.** The test takes the part of nginx, but did not send `Steer-Hold`, as `pop.conf` does. Without that header the gate answers an arrival with a redirect, and requires that the
segment is sent at once. The pop-agent counts the arrival for 1.25 s from its admission. The test dated the arrival when it had read the answer and taken a mutex, in a process
that ran twelve clusters. An answer that it read later fell into a window that the pop-agent had given to others.

With the header, the gate sends the first segment itself, and keeps the arrival counted until nginx closes the connection. So the test judged a PoP that the manual does not describe,
and never ran the code that keeps the promise on a slow machine.

**Reproduction.** One answer in eight was read 1.3 to 5.3 s late, during the first minute of that test.

| The test's PoP | Runs | Fullest window / headroom |
|---|---|---|
| Without the header | 3 | 1.01, 1.01 and 1.10: 101 of 100, 101 of 100, and 22 of 20 |
| As `pop.conf` | 3 | 1.00 in each |

With one answer in 30 up to 2.3 s late, two runs of each showed nothing.

**Fix.** `askGate` in `test/promises` sends the header, follows the redirect of a held request, and records a first segment before it reads the body. The check and its limit are unchanged,
and so is the product. It costs the bytes of about 3,000 first segments in a run.

**Test.** Every test of `test/promises` with gates. `TestFirstSegmentInAPausedNginxStaysCounted` has the same delay in a real nginx.

**Not established:** that the one failure in CI had this cause. The reproduction has its message, its excess of one, and its late responses.
