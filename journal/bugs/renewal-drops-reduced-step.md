# A starting edge dropped the reduced steps of frozen ceilings

**Found by** the rerun of the case of [repeated restarts](repeated-restarts-lower-ceilings.md).

**Symptom.** In a freeze, all edges and the pop-agent were killed three times, 1 s apart. In three such rounds, 9 of 30 modules fell from 7800 to 365 kbit/s.

**Cause.** No process lived long enough to get an allowance, so none could extend a ceiling. Each still renewed the grants, and dropped their reduced steps, because these exceeded
its allowance of 0. Their issuer had paid for them. The ceilings then ran out, with nothing below them but the floor.

**Fix.** While no ceiling may rise and its allowance is used up, an edge leaves such a grant alone in its own first 10 s.

**Failed attempts.** Doing so only until the first allowance. That one answers a request from before most adoptions, and 19 of 30 modules fell to the lowest rung.
Doing so in each session's first 10 s also kept joiners' steps under a tight cap. Restarts then stranded more money, and seed 19470 failed.

**Result.** In 12 rounds of three restarts, no cut took more than one rung.

**What stays.** A ceiling that no edge can extend in time loses one rung. Each adoption shortens it by the 750 ms by which two clocks may differ.

**Cost.** Such an edge frees no money for joiners from those steps in that time.

**Tests.** `TestRestartsThatOutlastTheCeilingsLowerThemByOneRung`. The players of `TestEdgeWithOnlyItsPrepaidAllowanceCutsNoRecentGrantForAdoptions` now keep their grant after a reply
without one, as real ones do; its assertion is unchanged.
