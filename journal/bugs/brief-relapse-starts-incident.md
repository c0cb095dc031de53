# A relapse of 1 s became an incident of 2 minutes

**Found by** a model-run trial of the dashboard on a machine that was short of CPU. It listed three incidents "Shards have no leader" with one start, of 34 s, 116 s and 3 minutes.

**Cause.** A finding keeps its first start through relapses. A relapse needed 6 s of its own to reopen an incident, but started a new one at once, from that first start.

**Fix.** One rule starts and reopens an incident, and both date it by the present run.

**Cost.** A fault that never lasts 6 s at a time has a finding, but no incident.

**Test.** `TestBriefRelapsesFormNoOverlappingIncident`.
