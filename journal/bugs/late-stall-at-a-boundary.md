# A late counter's stall ended at a window's boundary

**Found by** the seeded test of each PoP's sources of usage.

**Symptom.** A counter that was 30 s late stuck across a boundary, and then delivered its backlog. With the PoP's logs, `steer spend` showed 110% of the bill.

**Cause.** A stalled reading counts as missing if its PoP has charges in the window. That was the checkpoint's window, so a late reading of the previous one found none, and passed for an idle PoP. Its bytes then counted in the next window.

**Fix.** The window is that of the reading.

**Test.** `TestLateCounterThatSticksAcrossABoundaryIsReportedOnce`. The fix costs nothing.
