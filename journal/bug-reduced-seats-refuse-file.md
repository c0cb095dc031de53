# An unchanged file is refused after a cap has reduced its seats (open)

**Found by** a test of a reported lead on real processes. `steer cap 1` reduced `prepaid_seats` from 5000 to 625. The unchanged file still applied. After `steer cap 900`, it was refused as a revert.

**Cause.** A version does not record whether its author or `fitPrepaidSeats` reduced the seats.

**Not fixed.** Exempting the seats from `RequireNoRevert` would let an old file undo an operator's own reduction, so a fix needs a new stored field. The refusal names the `--if-version` that applies the file.

**Test.** `TestUnchangedFileAppliesAfterACapHasReducedItsPrepaidSeats`, as `reduced_seats_refuse_file`.
