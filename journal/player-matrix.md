# Each fix of the module on each player

Most fixes had been run only on the player that showed the bug. A model ran the others: hls.js 1.7.5, dash.js 5.3.0 and Shaka Player 5.3.8 in Chromium, on a real cluster, most cases once.
Where a player stalled, the same player without the module was the control.

"CI" is a browser test of that player. "Run" is such a trial, in which the player stayed steered and played on. "Own" means that the control fails in the same way. "None" means that the player
or format lacks the feature. The tests in `web/test` cover code that all players share.

| Fix | hls.js | dash.js | Shaka, HLS | Shaka, DASH | Test in CI |
|---|---|---|---|---|---|
| [Interstitial](bugs/module-detached.md) | Run | None | CI | CI | `TestModuleStaysAttachedThroughNewLoads` |
| Preload | Run | Own | CI | CI | The same |
| Cleared filters, reset or new attachment | Run | Run | CI | CI | The same |
| [Second call](bugs/module-second-call.md) | CI | CI | CI | CI | The same |
| [Late call](bugs/module-silently-detached.md) | CI | CI | CI | None | `TestModuleReportsThatItWasAddedTooLate` |
| [Second load](bugs/shaka-reload.md) | Run | Run | Run | Run | `shaka.test.js` |
| [Redirects](bugs/module-redirects.md) | Run | Run | Run | Run | `sessions.test.js` |
| [Aborted bytes](bugs/module-unpaid-bytes.md) | Run | Run | Run | Run | `sessions.test.js` |
| [Removed variants](bugs/module-restricted-variants.md) | Run | Run | Run | Run | `grant.test.js` |
| [Manifests' bytes](bugs/module-dvr-stalls.md) | Run | Run | Run | Run | `overhead.test.js` |
| [Arrival after a gap](bugs/module-gap-arrivals.md) | Run | Run | Run | Run | `outages.test.js` |
| [Appended PoP](bugs/directive-outside-manifest.md) | Run | Run | Run | Run | `outages.test.js` |
| [403 of a PoP, 502 of subtitles](bugs/module-error-statuses.md) | Run | Run | Run | Run | `outages.test.js` |
| [Failover in shadow mode or a freeze](bugs/module-undirected-failover.md) | Run | Run | Run | Run | `outages.test.js` |
| [Short fault in a freeze](bugs/module-freeze-readmission.md) | Run | Run | Run | Run | `outages.test.js` |
| [Dead edge, rotated key](bugs/module-edge-pinning.md) | Run | Run | Run | Run | `outages.test.js` |
| [New steering URL](bugs/module-republished-steering-url.md) | Run | Run | Run | Run | `sessions.test.js` |
| [Failed move](bugs/failed-move-without-edge.md) | Run | Run | Run | Run | `outages.test.js` |
| [Missing segment](bugs/module-missing-segment.md) | CI | Own | Own | Own | `TestHlsJsSkipsAMissingSegmentBelowItsTopRendition` |
| [Missing rendition](bugs/module-missing-playlist.md) | CI | Own | Run | Run | `TestHlsJsLeavesARenditionWithAMissingPlaylist`, `outages.test.js` |
| [404 of all files](bugs/shaka-playlist-404.md), 403 of all segments | Run | Run | Run | Run | `outages.test.js` |
| [Expired segment](bugs/module-expired-segment.md) | CI | CI | CI | CI | `TestModulePlayersOutlastAnOutageLongerThanTheLiveWindow`, `outages.test.js` |
| [Signed URLs](bugs/module-filter-host.md) | CI | CI | CI | CI | `TestRequestFiltersSeeThePathwayOfEachAttempt` |
| [Headers of one CDN](bugs/shaka-shared-headers.md) | Run | Run | Run | Run | `shaka.test.js` |
| [A gate's 429](bugs/module-gate-refusal.md) | CI | CI | CI | CI | `TestModuleReportsThe429OfACDNButNotThatOfAGate` |
| [Move between gates](bugs/module-playlist-mismatch.md) | Run | None | Run | None | `TestPlaylistOfAModuleIsNotRewritten` |
| [Ceiling at a Worker](bugs/worker-module-ceiling.md) | Run | Run | Run | Run | `TestGateWithoutPushesKeepsTheCeilingOfAModule` |
| [Token from the query](bugs/token-from-query.md) | Run | None | CI | None | `TestPlayersTakeTheTokenFromTheQuery` |
| [Seek to the window's start](bugs/module-dvr-seek.md) | Run | CI | Run | Run | `TestDashJsSeeksToTheStartOfTheLiveWindow` |
| [Recovery from throttling](bugs/dashjs-video-underflow.md) | Run | CI | Run | Run | `TestDashJsSeeksAfterPlaybackHasRunAheadOfItsVideo` |
| [Repeated downloads](bugs/dashjs-fast-switch.md) | Run | CI | Run | Run | `TestDashJsWithFastSwitchDownloadsEachSegmentOnce` |
| [Broken download](bugs/hlsjs-progressive-stall.md) | CI | CI | CI | CI | `TestModuleLeavesAFaultyOriginWithoutAStall` |
| [Low latency](bugs/module-low-latency-hls.md) | Run | CI | Run | CI | `sessions.test.js`, `TestLowLatencyStreamStaysOnAHealthyOriginAndLeavesAThrottledOne` |
| [Blocked page](bugs/module-blocked-page.md) | Run | Run | Run | Run | `sessions.test.js` |

## What failed

- hls.js [did not return after a failed move](bugs/failed-move-without-edge.md).
- hls.js and Shaka Player [never learned of a missing playlist](bugs/module-cancelled-playlist.md).
- Shaka Player [loaded no HLS subtitles](bugs/shaka-hls-subtitles.md).

The table has the results after those fixes.

## Notes

- With a capabilities filter that left only the top rendition, dash.js took 386 kbit/s under the lowest ceiling, and stalled for 31 s of 40, as Shaka Player does with `restrictions`. The bucket holds.
- dash.js did not start a preloaded live stream, with or without the module.
- Shaka Player with DASH needs no error after a late call, because the module takes it over at the next MPD.
- The low-latency playlist was a mock with one part for each segment. hls.js played it one rung lower with the module than without. One of eight such players ended with a `levelParsingError`, and none of
  seven controls. The cause was not found.
- In a network namespace with only loopback, `navigator.onLine` is false, and hls.js without the module can stay on a dead PoP: 1 of 4 did, before these fixes. With another interface, none of 6 did. [The cause](bugs/offline-control.md) is in hls.js.
