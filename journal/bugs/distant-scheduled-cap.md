# A cap for next month refused the viewers of today

Found by an independent model-run test of the budget.

**Symptom.** A low cap 30 days ahead admitted 54 of 200 viewers.

**Cause.** A floor has no end, so it had to fit every scheduled cap.

**Fix.** It has to fit those of the next 7 days, the longest lifetime of a token. `steer status` names a later cap for which joiners wait. A low cap in the next window still refuses them, because their floors reach it.

**The next window.** On real processes, `steer cap 9 --next-window` under a cap of $450 admits 54 of 200 modules, and `steer status` names "the lower cap from" that window's start.
The refusal is right. A floor of 365 kbit/s at $1 per GB costs $0.164 an hour, so $9 pays for 54. That window starts within an hour, a token lasts for six, and a module plays on at its floor
even if it reaches no edge. If 55 were admitted and stayed, they would bill $9.03, and no node could stop one.
An independent model-run review repeated that run, and found the refusal right: the floors of 55 viewers would cost $9.03 in that window.

**Rejected.** Not built: floors that end. The module, both gates and packed clients would have to stop a playing viewer, and deployed modules do not.

**Failed attempt.** Without the limit of 7 days, long sessions fit the later cap, but the first bug returns: 44 of 200 viewers are admitted. While a floor has no end,
no rule for admission passes both tests: at its join, a session that will play for a month looks like one that will leave.

**Cost.** Sessions that play for over 7 days can exceed the later cap: `endless_session_in_scheduled_cap`.

**Test.** `TestScheduledCapLimitsOnlyJoinersThatCanReachIt`.
