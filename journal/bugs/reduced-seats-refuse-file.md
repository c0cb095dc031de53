# An unchanged file was refused after a cap had reduced its seats

**Found by** a test of a reported lead on real processes. `steer cap 1` reduced `prepaid_seats` from 5000 to 625. The unchanged file still applied. After `steer cap 900`, it was refused as a revert.

**Cause.** A version did not record whether its author or `fitPrepaidSeats` reduced the seats.

**Fix.** `Settings.requested_seats` keeps what the author gave each reduced edge. `RequireNoRevert` ignores a change of the seats if that number stays the same.

**Rejected.** Exempting the seats from `RequireNoRevert` would let an old file undo an operator's own reduction.

**Cost.** A new stored field. A reduction by an earlier release lacks it, so that file still needs `--if-version`.

**Test.** `TestUnchangedFileAppliesAfterACapHasReducedItsPrepaidSeats`.
