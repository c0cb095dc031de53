# Nothing paid for manifests on a PoP without a gate

Left open by the [fix for gates](unpaid-manifests.md), after an independent model-run test of stream formats.

**Symptom.** In the module's tests, a player at a floor of 500 kbit/s with a playlist of 200 kB downloaded 9.75 MB in a minute. Its grant paid for 4.25.

**Cause.** The module's bucket skipped playlists and MPDs, though not keys. The reservation of a player without the module counted only its segments.

**Fix for the module.** A directive for such a PoP has `X-OVERHEAD`. Manifests then wait for the bucket and are charged to it. The module reports their rate, and the
edge charges 1.5 times that to its allowance, as for a gate. Unlike a gate, a viewer is not trusted, so the edge limits the rate to the highest rung, and remembers the
charge. A twin: a paused player reloaded its playlist for ever, also after its floor had expired. It now asks for admission then.

**Fix for other players.** They reserve the new `encoding.reload_kbps`. The import of a channel sets it, and `steer manifest` prints the rate beside it.
A fixed rate does not raise the higher rungs or the gated sessions, as the earlier attempt with `overhead_ratio` did.

**Cost.** The module counts the decoded size, so a compressed playlist reserves more than it is billed, until the meters refund it. Without an edge or the money, that
test's player gets under half of real time. A paused module takes an admission token each time its floor expires. A deployment with a DVR window needs the new field.

**What stays.** A stock player gets its playlist from the CDN and tells no node its size, and the packager can lengthen it after any figure was declared. No reservation
made at the join bounds that: `ungated-manifests`.

**The default.** A deployment that omitted the field reserved nothing: a playlist of an hour took 495 kbit/s where 300 were paid for. A player without the module now reserves 256 kbit/s then.
The retry rate does not get that, so the cap admits as many viewers, with manifests that can be a rung shorter. Where retries add less than 256 kbit/s, a tight cap admits fewer:
an independent model-run test got 22 of 40 on a ladder from 32 kbit/s. That stays, since nothing shows that such a playlist is short. A playlist of two hours still exceeds it, and so do
reloads beside requests that all fail at their last byte.
That test also found that deleting a small `reload_kbps` passed for a fall, and committed 130% of the cap. It now counts as a rise: `TestCostRiseCoversTheRemovalOfASmallReloadRate`.
With these higher floors, [fuzz seed 19470](small-passive-audience.md) shows `killed_edge_reservation` again, and is its expected failure, with unchanged checks. The default stays, because a bill above the cap is worse.

**Failed attempt.** `steer manifest` refused a stream whose reloads the field did not pay for. That stopped deployments that worked at the release, so it was removed.

**Tests.** `web/test/overhead.test.js`, `TestEdgePaysForTheManifestsOfAModuleWithoutAGate`, `TestFloorWithoutAGateFollowsTheReloadRate`,
`TestManifestIsPublishedAtAnyReloadRate`, `TestChannelPaysForThePlaylistsOfAPopWithoutAGate`. `TestChannelPaysForAPlaylistThatHasGrown` is the expected failure.
