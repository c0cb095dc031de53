# dash.js jumped to live after a seek to the start of the window

Found by an independent model-run test of real players.

**Symptom.** `player.seek(0)` ended at the live position.

**Cause.** The module replaces a seek whose position has left the live window, and the window moves on during any seek to its start.

**Fix.** It does so only after 4 s of seeking. Requiring a position 4 s behind the window failed: a stalled dash.js keeps seeking to the window's start, and never recovered.

**Cost.** A stalled player recovers up to 4 s later.

**Test.** `TestDashJsSeeksToTheStartOfTheLiveWindow`.
