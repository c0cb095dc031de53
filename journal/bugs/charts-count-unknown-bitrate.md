# A provider's chart counted a PoP without bitrates as 0

**Found by** an independent model-run test of the operator's tools, as a lead.

**Cause.** The timeline added the viewers of a PoP, or of a second, in which nobody reported a bitrate, and divided the others' bitrates by them too.

**Fix.** In a sum, such viewers get the mean of the rest, as [in the status](unknown-bitrate-counts-as-zero.md).

**Test.** `TestGroupWithoutBitratesDoesNotLowerTheMeanOfASum`.
