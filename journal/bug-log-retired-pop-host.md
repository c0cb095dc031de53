# Log lines counted for a retired PoP with its replacement's host

An independent model-run test of the connectors found it. 10 MB counted as 20 MB: once by the new PoP's meter, and once by the log.

**Cause.** Among the PoPs of one host and region, a line went to the costliest.

**Fix.** One that is not retired comes first.

**Cost.** A late line from before the retirement counts for the replacement, since it does not say which name the player used.

**Test.** `TestHostCountsForTheReplacementOfARetiredPop`.
