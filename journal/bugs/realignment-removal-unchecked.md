# The removal of a realignment was not checked against the cap

**Found by** a model-run test of the budget on real processes. A window had been paced to its early end, and the accepted change doubled its length. 135% of the cap was committed, the cap was not pending, and the bill was 108%.

**Cause.** The check of a change compared only the audience's costs, and took the window's end and its tokens from the settings in force.

**Fix.** It prices the audience and the sold credit over each window as the new settings define it, and refuses a change that raises that beyond the cap. An accepted one leaves the cap pending until the slices fit.
That state is derived from the history of the settings, so old audit logs replay to their snapshots.

The check also waited 5 s after every version, so frequent overrides could block a change for good. It now waits only after a change of the deployment.

**Cost.** None.

**Tests.** `TestRemovalOfARealignmentNeedsACapThatPaysForTheLongerWindow`, `TestCapIsPendingUntilTheSlicesFitALengthenedWindow`, `TestOverrideDoesNotDelayTheCheckOfAChange`.
