# A node that missed the replacement of all ledgers never rejoined

**Found by** an independent model-run test of replication. The controller had the current deployment file.

**Cause.** Its stored settings took precedence, so it refused the new ledgers, which kept sending it the current version.

**Fix.** From 2 s after its start, it also takes settings from the file's ledgers, until a majority of its stored settings' ledgers has shown its own version.

**Cost.** A node that starts with an outdated file, and reaches no such majority, took settings from a removed ledger that the file lists, until [a later fix](outdated-file-readmits-ledger.md).

**Test.** `TestNodeThatMissedTheReplacementOfAllLedgersRejoinsWithTheCurrentFile`.
