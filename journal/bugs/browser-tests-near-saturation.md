# The browser tests have little margin on a busy machine

**Found by** running each once on five cores, which other tests saturated for three minutes. The three that failed all ran in that time: `TestPlayersFollowTheCluster`,
`TestStockPlayersLeaveAHungOriginAfterTheProgressTimeout` and `TestStockPlayersFollowSharedPlaylists`. Several of their players stalled. With a core to spare, the last two passed 12 of 12 and 6 of 6 runs.

**Cause.** [A browser without CPU](module-blocked-page.md). A test takes about 0.5 to 1.3 cores, and `go test` ran one for each core, in each of three packages. By that estimate, CI needed 27 of its 32 cores. It was not measured there.

**Fix.** `.ci/browser` runs one test for two cores.

**Shaka Player with HLS** followed a shared playlist after up to 5.7 s in 28 changes, where the limit is 6 s and no other HLS player took over 4.9 s. The lead, a segment, the CDN's cache and its fixed reload
interval add up to 5.5 s, and it then looked for the new segment only once a second. For HLS, `web/failover.js` now sets `streaming.updateIntervalSeconds` to 0.1, as the player does for low latency.
The longest of 24 changes then took 5.4 s. So few changes do not prove the gain; the bound that follows from its source falls by 0.9 s.

**Failed attempt.** With that setting for DASH too, `TestStockPlayersObeyTheGate` failed in its one run. After a raise the gate's bucket is nearly empty, so it held a request, and advised a lower rendition by CMSD.
Shaka Player switched back and forth, and aborted a request that had been held for 0.5 s. Without the setting it switched like that in 1 of 7 runs, and none failed.

**Stock hls.js stalled for good** in 1 of 2 runs of `TestGateHoldsHeadroomWhenTheOtherOriginDies`, and so did 3 of 90 players in a copy of that test. They ran in a network namespace, where `navigator.onLine` is false, and
waited in `FRAG_LOADING_WAITING_RETRY`. `test/signing` already overrode that property. The players' page now does so for all tests.
