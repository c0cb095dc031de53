# A CMCD stream that was always late counted as fresh

The project's own journal listed it.

**Cause.** The smallest delay of a session stood for the offset of its clock.

**Fix.** A delay counts as an offset only if an event is dated before its token, or the clock was seen to be set back. One case is a limit in the guarantees, and has no fix: a
clock that is behind by more than the session's age, with events that are late from the first, sends the same bytes at the same times as a clock that is further
behind. Likewise, late events of a clock that is ahead are the timely events of one that is less far ahead. An event echoes nothing newer than its playback token, so the only bound
on its age that holds for every clock is the token's age. Under that bound, an edge that adopts a session could use none of its events.

**Tried.** Bounding the delay by the token's age alone dropped the events of every wrong clock that began to report late, and failed the captured requests of
real players.

**Cost.** An edge that first sees a session late drops its events if its clock is over 8 s behind, but by less than the session's age.

**Steps.** Dating by the token lost the events of a clock that was set during a session, in either direction. The last event before the step is a later bound than the token, and applies once the new clock
has lasted 1 s. A step back by less than the token's age stays open as `events-after-small-clock-step`: a stream that becomes late, with one event that overtakes it, sends the same bytes.

**Tests.** `TestEventsThatAreAlwaysLateAreNotFresh`, `TestThirdEventAfterAClockIsSetCounts`.
