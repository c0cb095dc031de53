# A line counted twice if its shipper added the time of its reading

**Found by** a model-run test of vendors' formats. Ten lines with the same `request_id`s and another `@timestamp` gave 20 MB for 10 MB.

**Cause.** A line's identity was the hash of its text. The identifier only turned off the rule for anonymous lines, and the format `steer` did not read it.

**Fix.** A line with an identifier is hashed by that and its time, token, host, path and bytes. Windows with samples of an earlier release [keep the hash of the text](../log-identity.md#after-an-upgrade).

**Cost.** An edge's first such log waits for an answer of a majority of the ledgers. Mapping `request_id` in a format now changes the identity of all its lines, so a repeat across that change counts twice.

**Tests.** `TestRequestIDIdentifiesALineWhateverItsShipperAdds`, `TestLineThatAnEarlierReleaseStoredIsARepeat`, `TestWindowOfAnEarlierReleaseStaysTextHashedAndOwnsItsLines`, `TestEdgeAsksTheLedgersWhichWindowsAreTextHashed`.
