# The oracle judged one resumption in two ways

**Found by** `steer fuzz`, seeds 17418, 17657 and 19243. Under a pin to a premium PoP, a paused player of a stale cohort resumed there.

**Cause.** A joiner may take a pinned premium PoP without fresh telemetry. A resumption is an arrival too, whose ceiling the edge lowers to its earlier cost, or to the floor.
The oracle applied the joiner's rule to a resumption in a poll, but the rule of a playing session to one in a packed report.

**Failed attempt.** Refusing such a resumption passed the seeds, and failed `TestPremiumPinMovesNoPlayingSessionOfAHeldLease`. Without controllers, that player would wait for the whole pin while joiners play.

**Fix.** The oracle applies the joiner's rule to both. It now accepts the pinned resumption, and rejects a stale one from premium to premium while a standard PoP is allowed.

**Test.** The first two seeds in `failedPlans`.
