# Readings near 2^63 gave negative bytes

**Found by** a model-run test of the clients' interfaces.

**Symptom.** `steer spend` showed negative bytes after a PoP had reported counter values near 2^63.

**Cause.** An increment was plausible if the PoP's capacity permitted it. A PoP could state any capacity, and without one every increment was plausible.

**Fix.** No PoP counts as faster than 100 Tbit/s. A larger increment is a doubtful reading, for which the charges stand in.

**Test.** `TestReadingsNearTheLargestIntegerAreNoSpend`. The fix costs nothing.
