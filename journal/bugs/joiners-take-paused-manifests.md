# Joiners take the money of paused players

**Open.**

**Found by** a model-run test of the budget on real processes, and a model-run review of the groups' money.

**Symptom.** Passive players without a gate paused for 70 s, others joined, and the first returned. The bill was 147% of the cap. Shared playlists at their lowest rung billed 150%.

**Cause.** The ledger reserved the higher of the playing manifests and their recent peak, so joiners in a pause added nothing. Groups held no peak.

**Attempt.** The joiners of a pause added to the peak, which gave 88%. That [locked out a steady audience](../paused-manifests.md) after a short dip, and was undone.

**Tests.** The expected failures `joiners_take_paused_manifests` and `groups_at_the_lowest_rung`.
