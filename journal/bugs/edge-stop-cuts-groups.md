# The stop of one edge cut all groups by a third

**Found by** a model-run test of the new money of the groups, which had introduced it.

**Symptom.** A graceful stop of one of two edges cut the groups by 33 to 38% for 10 to 15 s. A freeze kept the cut.

**Cause.** A session that changes its edge counts at both for a few seconds, and one round's weight was enough for a cut.

**Fix.** Reported members that have appeared within 10 s without an arrival do not count for a cut. They still count against a raise.

**Test.** `TestMembersThatChangeTheirEdgeCauseNoCut`.

**Cost.** Members that report again after an outage cause a cut up to 10 s later.
