# A module did not start behind a self-run gate while no edge answered

A model-run audit of the known issues found that this part of `module-without-edge` had neither an attempt nor a proof. A player without the module started there.

**Cause.** The module learned only from an edge which PoPs limit its arrival and bytes themselves.

**Fix.** A self-run gate adds the comment `steer-gate:self-run` to the manifest of a module, or of a session without a grant. The module takes that PoP as its first fallback, unless the
request was redirected. After a failed poll it starts there at the lowest rendition, as it already resumed. The gate admits it against the headroom, and charges its bytes.

**Rejected.** A mark by `steer manifest` would outlive a gate's removal. A header would need a change in each adapter, and in the CORS settings.

**Open.** [Any other PoP](../open-player-issues.md#module-without-edge).

**Cost.** About 25 bytes for each such manifest. A module whose first poll fails starts at the lowest rendition, and not a second later at its ceiling.

**Tests.** `TestModuleStartsAtAGateWhileNoEdgeAnswers` on all four players, which replaces the expected failure with hls.js; `TestOnlyASelfRunGateMarksTheManifestOfAModule`; `web/test/outages.test.js`.
`TestModuleStartsWithoutAGateWhileNoEdgeAnswers` is the remaining expected failure.
