# Two rises of the floors passed the check together

Found by an independent model-run test of the [check of raised floors](reloads-in-floors.md).

**Symptom.** Two changes in quick succession each raised the lowest rung, and the bill was 110% of the cap. One change that doubled the prices and removed the lowest rung gave 124 to 144%.

**Cause.** The check added the rise to the floors of the last round, which could precede the previous change. It also took all floors at the old prices.

**Fix.** A change that raises the floors of present players waits for a round and for edge statuses from 2.5 s after the previous change. The floors are multiplied by the change's highest
rise of a price, and the manifests for a PoP without a gate by its highest rise of a bitrate.

**Cost.** Such a change takes up to 5 s longer directly after another. Combined with the rise of one provider's price, it can be refused although two separate changes pass.
A [later fix](costlier-gated-pop.md) prices each floor by itself.
No other change waits. An edge that gets the previous settings seconds late can still report a pass from before them.

**Test.** `TestRisesThatFitTheCapOnlySeparatelyAreRefused`.
