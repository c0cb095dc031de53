# Log lines counted for a retired PoP with its replacement's host

An independent model-run test of the connectors found it. 10 MB counted as 20 MB: once by the new PoP's meter, and once by the log.

**Cause.** Among the PoPs of one host and region, a line went to the costliest.

**Fix.** One that is not retired comes first, unless the session joined on the retired one. Without that exception, a second such test counted the retired PoP's late log twice.

**Open.** The settings have no time of the retirement. So late lines of a session that had moved to the retired PoP count for the replacement, and later lines of one that joined there count for the retired PoP.

**Tests.** `TestHostCountsForTheReplacementOfARetiredPop`, `TestHostCountsForTheRetiredPopOnWhichTheSessionJoined`; `TestLineThatIsRepeatedAfterARetirementCountsOnce` is an expected failure.
