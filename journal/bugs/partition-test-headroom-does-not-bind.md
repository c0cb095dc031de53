# The partition test's headroom did not bind

**Open,** and not traced.

**Found by** a model-run repetition of `TestPartitionedEdgesNearTheCap` at 415a4daf, in one run of four, beside about 20 other clusters on 32 cores.

**Symptom.** `checkArrivals` reported that no window used 0.7 of its headroom. One of its two clusters reached 0.69, against 0.83 to 0.95 in six other runs. That condition keeps the check from passing vacuously. No promise was broken.
