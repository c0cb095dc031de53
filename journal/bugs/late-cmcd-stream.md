# A CMCD stream that was always late counted as fresh

The project's own journal listed it.

**Cause.** The smallest delay of a session stood for the offset of its clock.

**Fix.** A delay counts as an offset only if an event is dated before its token, or the clock was seen to be set back. One case stays open as `late-events-of-a-wrong-clock`, and has no fix: a
clock that is behind by more than the session's age, with events that are late from the first, sends the same bytes at the same times as a clock that is further
behind. Likewise, late events of a clock that is ahead are the timely events of one that is less far ahead. An event echoes nothing newer than its playback token, so the only bound
on its age that holds for every clock is the token's age. Under that bound, an edge that adopts a session could use none of its events.

**Tried.** Bounding the delay by the token's age alone dropped the events of every wrong clock that began to report late, and failed the captured requests of
real players.

**Cost.** An edge that first sees a session late drops its events if its clock is over 8 s behind, but by less than the session's age.

**Tests.** `TestEventsThatAreAlwaysLateAreNotFresh`.
