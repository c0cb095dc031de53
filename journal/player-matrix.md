# Each fix of the module on each player

Most fixes had been run only on the player that showed the bug. A model ran the others: hls.js 1.7.5, dash.js 5.3.0 and Shaka Player 5.3.8 in Chromium, on a real cluster, most cases once.
Where a player stalled, the same player without the module was the control.

"CI" is a browser test of that player. "Run" is such a trial, in which the player stayed steered and played on. "Own" means that the control fails in the same way. "None" means that the player
or format lacks the feature. The tests in `web/test` cover code that all players share.

| Fix | hls.js | dash.js | Shaka, HLS | Shaka, DASH | Test in CI |
|---|---|---|---|---|---|
| [Interstitial](bug-module-detached.md) | Run | None | CI | CI | `TestModuleStaysAttachedThroughNewLoads` |
| Preload | Run | Own | CI | CI | The same |
| Cleared filters, reset or new attachment | Run | Run | CI | CI | The same |
| [Second call](bug-module-second-call.md) | CI | CI | CI | CI | The same |
| [Late call](bug-module-silently-detached.md) | CI | CI | CI | None | `TestModuleReportsThatItWasAddedTooLate` |
| [Second load](bug-shaka-reload.md) | Run | Run | Run | Run | `shaka.test.js` |
| [Redirects](bug-module-redirects.md) | Run | Run | Run | Run | `sessions.test.js` |
| [Aborted bytes](bug-module-unpaid-bytes.md) | Run | Run | Run | Run | `sessions.test.js` |
| [Removed variants](bug-module-restricted-variants.md) | Run | Run | Run | Run | `grant.test.js` |
| [Manifests' bytes](bug-module-dvr-stalls.md) | Run | Run | Run | Run | `overhead.test.js` |
| [Arrival after a gap](bug-module-gap-arrivals.md) | Run | Run | Run | Run | `outages.test.js` |
| [Appended PoP](bug-directive-outside-manifest.md) | Run | Run | Run | Run | `outages.test.js` |
| [403 of a PoP, 502 of subtitles](bug-module-error-statuses.md) | Run | Run | Run | Run | `outages.test.js` |
| [Failover in shadow mode or a freeze](bug-module-undirected-failover.md) | Run | Run | Run | Run | `outages.test.js` |
| [Short fault in a freeze](bug-module-freeze-readmission.md) | Run | Run | Run | Run | `outages.test.js` |
| [Dead edge, rotated key](bug-module-edge-pinning.md) | Run | Run | Run | Run | `outages.test.js` |
| [New steering URL](bug-module-republished-steering-url.md) | Run | Run | Run | Run | `sessions.test.js` |
| [Failed move](bug-failed-move-without-edge.md) | Run | Run | Run | Run | `outages.test.js` |
| [Missing segment](bug-module-missing-segment.md) | CI | Own | Own | Own | `TestHlsJsSkipsAMissingSegmentBelowItsTopRendition` |
| [Missing rendition](bug-module-missing-playlist.md) | CI | Own | Run | Run | `TestHlsJsLeavesARenditionWithAMissingPlaylist`, `outages.test.js` |
| [404 of all files](bug-shaka-playlist-404.md), 403 of all segments | Run | Run | Run | Run | `outages.test.js` |
| [Expired segment](bug-module-expired-segment.md) | CI | CI | CI | CI | `TestModulePlayersOutlastAnOutageLongerThanTheLiveWindow`, `outages.test.js` |
| [Signed URLs](bug-module-filter-host.md) | CI | CI | CI | CI | `TestRequestFiltersSeeThePathwayOfEachAttempt` |
| [Headers of one CDN](bug-shaka-shared-headers.md) | Run | Run | Run | Run | `shaka.test.js` |
| [A gate's 429](bug-module-gate-refusal.md) | CI | CI | CI | CI | `TestModuleReportsThe429OfACDNButNotThatOfAGate` |
| [Move between gates](bug-module-playlist-mismatch.md) | Run | None | Run | None | `TestPlaylistOfAModuleIsNotRewritten` |
| [Ceiling at a Worker](bug-worker-module-ceiling.md) | Run | Run | Run | Run | `TestGateWithoutPushesKeepsTheCeilingOfAModule` |
| [Token from the query](bug-token-from-query.md) | Run | None | CI | None | `TestPlayersTakeTheTokenFromTheQuery` |
| [Seek to the window's start](bug-module-dvr-seek.md) | Run | CI | Run | Run | `TestDashJsSeeksToTheStartOfTheLiveWindow` |
| [Recovery from throttling](bug-dashjs-video-underflow.md) | Run | CI | Run | Run | `TestDashJsSeeksAfterPlaybackHasRunAheadOfItsVideo` |
| [Repeated downloads](bug-dashjs-fast-switch.md) | Run | CI | Run | Run | `TestDashJsWithFastSwitchDownloadsEachSegmentOnce` |
| [Broken download](bug-hlsjs-progressive-stall.md) | CI | CI | CI | CI | `TestModuleLeavesAFaultyOriginWithoutAStall` |
| [Low latency](bug-module-low-latency-hls.md) | Run | CI | Run | CI | `sessions.test.js`, `TestLowLatencyStreamStaysOnAHealthyOriginAndLeavesAThrottledOne` |
| [Blocked page](bug-module-blocked-page.md) | Run | Run | Run | Run | `sessions.test.js` |

## What failed

- hls.js [did not return after a failed move](bug-failed-move-without-edge.md).
- hls.js and Shaka Player [never learned of a missing playlist](bug-module-cancelled-playlist.md).
- Shaka Player [loaded no HLS subtitles](bug-shaka-hls-subtitles.md).

The table has the results after those fixes.

## Notes

- With a capabilities filter that left only the top rendition, dash.js took 386 kbit/s under the lowest ceiling, and stalled for 31 s of 40, as Shaka Player does with `restrictions`. The bucket holds.
- dash.js did not start a preloaded live stream, with or without the module.
- Shaka Player with DASH needs no error after a late call, because the module takes it over at the next MPD.
- The low-latency playlist was a mock with one part for each segment. hls.js played it one rung lower with the module than without. One of eight such players ended with a `levelParsingError`, and none of
  seven controls. The cause was not found.
- In a network namespace with only loopback, `navigator.onLine` is false, and hls.js without the module can stay on a dead PoP: 1 of 4 did, before these fixes. With another interface, none of 6 did. [The cause](bug-offline-control.md) is in hls.js.
