# Ordinary streams lost their shared playlists' ceiling, or their segments

Found by a model-run test of packagers, CDNs and platforms.

| Symptom | Cause | Fix |
|---|---|---|
| After a correction of the packager's clock, 0 of 30 segments were listed. | The playlist ended at the first future date. | A segment with a future date counts as published with the next one. A first version did so at any step back of the dates, and an independent test showed that a standby then changed URLs. |
| Dates without a zone gave no ceiling. | They did not parse. | They are in UTC. |
| Dates 5 h behind gave no ceiling and no finding. | Only a lead was checked. | A new segment that is dated over a minute ago is reported. |
| With one date in whole seconds, 3 to 5 URLs changed over 9 decisions. | Times were computed anew at each reload. | A server keeps each segment's first time. |
| With segments of 2.1 s and 2 s, the timeline jumped, and the ceiling then ended silently. | Segments that merely overlap were paired. | Renditions are not mixed if most of their last 8 durations differ by over 50 ms, and that is reported. |
| An MPD with a `SegmentList` had no ceiling and no finding. | `LimitMPD` skipped it. | That is reported, as is a missing `minimumUpdatePeriod` or one of over a minute. |

**Cost.** None was measured.

**Open.** With sparse dates, a server that first sees a segment in a later window gives it another time. No function of one window can avoid that. `HOLD-BACK` still follows the duration of a short window: a constant
needs the window's least length, which neither a playlist nor the stream map states.

**Tests.** `TestCeilingAppliesToUnusualDates`, `TestDatesThatAreFarBehindAreReported`, `TestSegmentKeepsItsFirstTime`, `TestRenditionsWithOtherDurationsAreNotMixed`, `TestMPDThatCannotFollowItsCeilingIsReported`.
