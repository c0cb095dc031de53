# Departed viewers took the money of a deployment with an unmetered PoP

**Found by** a model-run test of the budget on real processes, in two cases without a fault.

| How it showed | Cause | Fix |
|---|---|---|
| Standard players left a PoP with a prompt meter. The status showed 99% spent for a bill of 41%. | Their fall counted as a failover to the standard PoP with the oldest reading, in any region. | It counts only on a PoP that shares a region with theirs. Sessions that report again are no such fall. |
| Without any meter, sessions of 30 s ended all joins after 6 minutes, at a bill of 4%. | Each departed session could resume for 20 minutes, so nothing limited their floors. | That time applies only while the silent floors are below the peak of those that report. The pacing also plans for their charges, without which the money ended after 25 minutes. |

**Cost.** Without a meter, the grants of departed viewers still count as spend, so sessions of 30 s bill about a third of the cap.

**Tests.** `TestDeparturesAreNotChargedToAnUnmeteredPopOfAnotherRegion`, `TestShortSessionsAreAdmittedWithoutAnyMeter`.
