# A healthy primary pop-agent refused its PoPs while their standby was dead

**Found by** a model-run test of the pop-agents under faults, with a reporter that follows the manual to the letter.

**Symptom.** The primary was paused for 12 s, and the standby inherited. The primary resumed, and the standby was killed 3 s later. The PoPs admitted nobody for the 90 s that were observed.

**Cause.** `shouldLeaveToHeir` answered 503 until the heir was stable again, so that the PoP would stay with it. The reporter cleared `use_standby` only after a 200. Each waited for the other.

**Fix.** The primary accepts the reports once neither it nor its edges have heard from the heir for 3 s, if it still reaches the witness. Without the witness it may be the one that is cut off, so it goes on refusing.
For the loss of both, the manual now has the rule that `steer pop-reporter` always followed: clear the flag when the standby is silent.

**Test.** `TestPrimaryTakesItsPopBackOnlyFromADeadHeir`.

**Cost.** None measured. The return is a takeover, so the headroom holds whichever way the primary judges.
