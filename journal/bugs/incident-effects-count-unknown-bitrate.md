# An incident's effects took an unreported bitrate for 0

**Found by** a model-run reading of the [fix for unknown bitrates](unknown-bitrate-counts-as-zero.md).

**Symptom.** If no player reported a bitrate during an incident, it showed the whole bitrate as lost, and money as saved. If none had before it, it showed no loss, and all spend as extra.

**Fix.** Frames without a bitrate count for neither figure, and mark the effects as partial. If the baseline or every frame lacks one, both figures are absent, and the page and `steer incidents` call them unknown.

**Test.** `TestEffectsTakeNoUnreportedBitrateAsZero`.
