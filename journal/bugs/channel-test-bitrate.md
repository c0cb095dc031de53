# The default of `reload_kbps` made the test of three channels fail now and then

CI found it: `TestThreeChannelsEscapeAnOutageWithinTheCap` expects a bill of at least 0.15 of the cap, and failed 4 runs of 10.

**Cause.** [The 256 kbit/s](ungated-manifests.md) that an unset `reload_kbps` reserves. Four runs each gave 0.175 to 0.194 before 61981b88, and 0.144 to 0.157 with it.
The test's viewers join in bursts and it sets no `expected_viewers`, so the forecast reaches 326 viewers for 48, and nearly all get the cheapest manifest. That included a second rung
while its peak cost no more than the retry rate. With the reloads, it does.

**Failed attempts.** A joiner with the cheapest manifest leaves a debt against the inflated forecast, which later joiners pay.

| Attempt | Bill divided by the cap | Why it was dropped |
|---|---|---|
| Charge such a joiner one share at most | 0.157 to 0.198 in 10 runs | By reading: where the retry rate exceeds a share, the modules' credit would go to longer manifests while joiners wait. |
| Let it use up credit, but add no debt | 0.143 to 0.205 in 18 runs, on an overloaded machine | It still fails. |

Undoing the default was rejected, since a DVR stream would again exceed the cap under default settings, which is worse.

A third idea was rejected on the logged figures: to leave joiners who had waited out of the burst's estimate. The first 17 would then take so much that the floors of all 48 reach about 95% of the cap's rate, where joiners wait.

**Outcome.** The default stays, and the bug is open as `burst_shortens_manifests`. The test's deployment now declares the `reload_kbps` of 16 that `steer manifest` prints for its streams, as the documents ask of a PoP without a gate.
It reserved 0 before the default existed. Its limits, viewers and timing are unchanged. Ten runs gave 0.168 to 0.228.

**Review.** A model that had not written that change did not approve it alone: the old test was right, and the new one accepts a system that the old one rejects. It asked for a fix of the forecast,
or else for a deterministic expected failure under default settings, with a known issue. `TestBurstOfJoinersGetsTheManifestsOfASlowArrival` is that test.

Two more faults showed. `steer manifest` said that an unset field "pays for 0" (`TestManifestSummaryNamesTheReservedReloadRate`). The test's reporter could start before nginx had created the log, and exit.
