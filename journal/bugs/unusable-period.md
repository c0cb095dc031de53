# One unusable DASH period kept all later ones out of the stream map

An independent model-run test of the connectors found it, and suspected the second symptom.

**Symptom.** While any period lacked the lowest rendition or, with `--substitute`, had no segments, the gate answered 404 for every new period. A rendition that a period added to
those of an earlier one was in the manifest of every rung, and a period with only the higher ones had no video in the lowest rung's.

**Cause.** A refresh ran the first publication's checks on the whole MPD. An added rendition formed a ladder of its own, whose lowest rendition no manifest omits.

**Fix.** A refresh maps every period, and reports each problem on its own line; the last one had replaced the others. Only new ladders are checked for substitution. Until one passes, each of its renditions
is a ladder of its own. Periods that share a rendition share its ladder, and a manifest keeps the lowest rendition of each period. The map always starts with a rendition of the lowest rung,
from which a gate without an edge takes its rate.

**Cost.** While a period fails the check, each refresh repeats it. Not timed. A period that lacks the lowest rendition still cannot play in real time at the lowest rung.

**Tests.** `TestStreamMapGainsAValidPeriodAfterAnUnusableOne`, `TestPeriodIsSubstitutedOnlyOnceItsSegmentsAreChecked`, `TestManifestOfARungIsLimitedInPeriodsThatShareRenditions`,
`TestStreamMapStartsWithARenditionOfTheLowestRung`, `TestRefreshReturnsEveryWarning`.
