# A module that had waited to resume rose above its arrival's ceiling

**Found by** a model-written load of 2,000 players, once in each of two runs with about 2,400 such arrivals.

**Symptom.** Under `headroom_kbps`, arrivals at 730 and 1100 kbit/s reached 3000 and 2000 within 10 s. Each was refused, admitted within 50 ms, and then reported to another edge at once.

**Cause.** There were two. An edge took the state in a socket's URL for current because it was under 1 s old, although it was a refusal with an expired ceiling. And an edge that had just refused a
module took a peer's newer state for an older one, used its own old grant, and replaced the [arrival's limit](arrival-limit-lost.md) by that grant's bitrate.

**Fix.** A state with an expired ceiling never counts as current, so the module's bitrate limits it. Noting an arrival never raises a limit in force.

**Cost.** None measured.

**Tests.** `TestSocketOfAModuleThatWaitedToResumeKeepsItsArrivalCeiling`, `TestPollThatSeemsOlderThanARefusedResumptionKeepsItsArrivalCeiling`.
