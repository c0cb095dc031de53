# A page without processor time made its PoP look slow

Found by the project's testbed, on contended cores.

**Symptom.** Stalls were 10 to 27 times those without steering.

**Cause.** A request's age included the time in which the page could not run, and so could not see its bytes.

**Fix.** A sample without new bytes adds at most 300 ms to the age. This covers a blocked page. The module cannot tell a starved network process from a slow path, and the testbed was not run again.

**Cost.** In a tab whose timers run once a second, a hung request is found later.

**Test.** `web/test/sessions.test.js`. `TestModuleKeepsADownloadWhileAllRequestsAreDelayed` shows the open part.

`TestModuleFollowsTheCeilingOnVariedPages` passed 8 runs of 8 on four cores, and failed 3 of 3 when they shared two. Its players then reported each PoP as late, and were moved every 2 to 6 s.
dash.js stalled for up to 11 s at a time.

That test, `TestModuleStartsLateOnAnotherOrigin` and `TestStockPlayersObeyTheGate` passed on four cores. With only Chromium confined to one core, and the servers on three others, each failed in its one run,
also for a player without the module. So a browser without CPU suffices.

One failure on a loaded machine had another sign: stock Shaka Player closed a request after 11 ms, with no stall, and the test counts nginx's 499 as a failed request. The player probably cancelled it for a switch.
