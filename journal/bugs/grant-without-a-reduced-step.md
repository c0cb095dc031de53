# A grant without a reduced step falls by more than one rung

If no edge renews it, a joiner's first grant, or one issued while money is short, falls from its ceiling to the lowest rung. The project's own tests show it.

**Cause.** A reduced step reserves the next lower rung for 140 s. A joiner gets none until it reports, and no session gets one that the allowance cannot pay.

**Tried.** Giving each joiner the step ended the fall in the test. But sessions that never play then hold that money: in `TestSessionsThatNeverPlayCostTheOthersLittle`, 175 joins were refused,
and the others' bitrate fell to 0.93, against a limit of 0.98. An edge cannot tell such a session from one that will play before its first report, which comes within seconds and gets the step.

**Open.** While money is short, the step could only be granted beyond the cap, or by lowering the ceiling at once. The cap has precedence.

**Tests.** `TestFirstGrantFallsByOneRungIfNoEdgeAnswers`.
