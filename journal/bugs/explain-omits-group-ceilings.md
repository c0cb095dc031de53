# `steer explain` named a ceiling that the players of shared playlists did not have

**Found by** a model-run test of shared playlists with nginx.

**Symptom.** Under a tight cap, no player got over 400 kbit/s, and the paths' table gave a ceiling of 1,600. The groups' own table had only the newest decision whatever `--count` said, none for a PoP that had never been cut, and computed past rungs from the present ladder.

**Cause.** The paths' table had only the lease, which binds modules. The shard's log recorded neither the ladders nor which PoPs had groups.

**Fix.** A path with shared playlists shows both ceilings. `--count` also lists the groups' earlier decisions. The shard's recorded defaults have the ladders and those PoPs; only the log of an earlier release takes them from the present settings.

**Tests.** `TestExplanationHasTheCommittedRungsOfSharedPlaylists` and `TestPrintedExplanationSaysWhomEachCeilingBinds`.

**Cost.** With shared playlists, a shard's snapshot and its record of a changed setting hold each channel's ladder.
