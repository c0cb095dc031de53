# A restart of all nodes takes every ceiling to the lowest rung

**Found by** an independent model-run test of the upgrade. a8c4d8d does the same.

**Symptom.** All nodes were stopped and started within 5 s, and 8 of 8 ceilings fell to 365 kbit/s. They recovered after about 4 s, but in a freeze they stayed there.

**Cause.** Only a running peer or pop-agent [proves the clock](bug-restarted-edge-lowers-ceilings.md) of an edge's predecessor. With none left, valid grants count as expired.

**Open:** `full-restart-lowers-ceilings`. The upgrade's steps now end any freeze first.

**Failed attempt.** Reading the grants of an unknown clock as if it were proven keeps the ceilings. But `TestClusterThatRestartsWithASlowClockRestoresNoCeiling` then finds 491 raises
without fresh data, which is worse.

**Not built.** An edge could store its clock's offset from the kernel's boot clock, with the boot's identifier. That needs a new file, and proves nothing after a reboot.

**Test.** `TestRestartOfAllNodesKeepsAFrozenCeiling` is the expected failure. Its control, with the clocks proven, passes.
