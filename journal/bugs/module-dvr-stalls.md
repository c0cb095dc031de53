# Modules stalled on a DVR stream from a PoP without a gate

Found by an independent model-run test of the [fix for ungated manifests](ungated-manifests.md), which caused it.

**Symptom.** With a 10 min window and no edge, hls.js and Shaka Player stalled for 21 to 23 s of 120. With no fault, a cap of 1.66 times the floors and compressed
playlists, they stalled for 12 to 18 s, while no window billed over 46% of the cap.

**Causes and fixes.**

- The floor had nothing for manifests. On a PoP without a gate, a module's floor and its bucket now include `encoding.reload_kbps`. The lowest price thus no longer has
  the lowest floor, so an adopter is credited with `ComputeLowestFloorRate`.
- The module charged the decoded size. It now gets back what exceeds `Content-Length`.
- The edge paid for 1.5 times the reported rate, or for nothing. It now subtracts what the floor covers, and falls back to the rate itself, and then to half of it.
- Found on the way: an edge raised a module's overhead without a confirmed budget. It now only renews the rate then.

**Cost.** A cap admits fewer modules where `reload_kbps` is set, also if the CDN bills less than that.

**What stays.** Reloads above the field have no reservation, so a module stalls where it would otherwise exceed the cap: `undeclared-module-reloads`. Without the ledger,
an edge still pays for a first overhead, as it does for a join: [`overhead-without-ledger`](overhead-without-ledger.md).
Refusing that was rejected on paper. Joins go on without the ledger, and a joiner or an adopted session on a DVR stream would stall as above, while its edge had the money.

**Tests.** `web/test/overhead.test.js`, `TestOverheadFollowsTheAvailableRate`, `TestFloorWithoutAGateFollowsTheReloadRate`, `TestBucketWithoutAGateIsAtLeastTheFloorWithItsReloads`,
`TestLowestFloorIsThatOfAGatedPopIfReloadsExceedItsSurcharge`.
