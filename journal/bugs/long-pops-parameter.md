# With many PoPs, every poll exceeded the query limit

Found by an independent model-run test of real players.

**Symptom.** With 140 PoPs whose names have 30 characters, the module's polls got status 414, and it never started.

**Cause.** The module appended [`pops`](directive-outside-manifest.md) to a URL that had it already. With more PoPs, one copy would also exceed the limit of 8 KiB.

**Fix.** The module replaces the parameter. It and `steer manifest` omit a list of more than 6 KiB.

**Cost.** Without the list, a directive can name a PoP that was appended after the manifest was read.

**Test.** `web/test/outages.test.js`, and `TestPlaylistListsItsPopsOnlyWithinTheQueryLimit`.
