# A returning session got an old grant above a later limit

An independent model-run test of the connectors found it. The gate had restarted while the session moved away, and no edge answered at its return.

**Cause.** The push that ends the old grant is sent once, and was lost.

**Fix.** An arrival whose grant is over 15 s old and past its ceiling gets only the floor, until an edge renews it.

**Cost.** A player that resumes while no edge answers gets the lowest rung in place of the reduced step.

**Tests.** `TestReturnWithAnOldGrantGetsTheFloor`.
