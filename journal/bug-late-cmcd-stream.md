# A CMCD stream that was always late counted as fresh

The project's own journal listed it.

**Cause.** The smallest delay of a session stood for the offset of its clock.

**Fix.** A delay counts as an offset only if an event is dated before its token, or the clock was seen to be set back. One case stays open, and has no fix: a
clock that is behind by more than the session's age, with events that are late from the first, sends the same bytes at the same times as a clock that is further
behind.

**Tried.** Bounding the delay by the token's age alone dropped the events of every wrong clock that began to report late, and failed the captured requests of
real players.

**Cost.** An edge that first sees a session late drops its events if its clock is over 8 s behind, but by less than the session's age.

**Tests.** `TestEventsThatAreAlwaysLateAreNotFresh`.
