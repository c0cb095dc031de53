# A lowered rung is charged as the next higher one (open)

**Found by** an independent model-run test of the core, on real processes.

**Symptom.** 60 passive players had manifests that ended at 2,000 kbit/s. After that rung became 1,980, their floors rose by 44%, `committed_dollars` was 106% of the cap, and 0 of 10 joiners were admitted.

**Cause.** A session names its top by its bitrate, and a charge [rounds that up](ladder-change-undercharge.md) to the present ladder.

**Fixed in part.** The [check of a change](costlier-gated-pop.md) now counts this rise, and refuses the change if the cap does not pay for it.

**Failed attempt.** Rounding to the nearest rung accepted the change. It also accepted one that raises two rungs, each to just below the next, and charged those manifests for the lower one.
A manifest's bitrate and the present ladder cannot tell the two changes apart. That needs the earlier ladders in the settings, and each session's ladder in its token, and was not built.

**Tests.** `TestLoweredRungRaisesNoFloor`, as `lowered_rung_rounds_up`. For the other direction, `TestRaisedRungIsCheckedAgainstTheCap`.
