# After a merge, an apply ignored an edited cap

**Found by** an independent model-run test of [the merge of lost settings](change-before-stopped-node-reports.md), on real processes.

**Symptom.** A lost apply had raised the cap from $400 to $900. After the merge, a file with $400 changed nothing.

**Cause.** The merge copied the cap but not `FileCap`, so the raise passed for a command's. `FileSteering` and `RequestedSeats` were not copied either.

**Fix.** The first two have ranks of their own, and `RequestedSeats` follows `prepaid_seats`.

**Tests.** `TestFileEditAppliesAfterARebase`.
