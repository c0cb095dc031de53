# The removal of shared playlists was accepted unchecked

**Found by** a model-run test of the core under load and faults.

**Symptom.** The players then took the top of their whole manifests, and billed 288% of the cap.

**Cause.** The check of a change knew the removal of a gate, but not that of shared playlists.

**Fix.** It counts as a raise of all members to the top rung, as does a new PoP with neither. Once it is accepted, the unseen members count at that rung.

**Test.** `TestRemovalOfSharedPlaylistsNeedsTheMoneyOfTheTopRung`.

**Cost.** The change is refused during an event whose cap does not pay for the top rung.
