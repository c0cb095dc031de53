# A token opened every channel at a gate

An independent model-run test of the connectors found it. A token of another region, or any token while no edge answered, got all channels, beyond its
expiry.

**Cause.** Only a grant named the channel. An edge answered 421 both for "ask another edge" and for a foreign region, and the gate then let the
pop-agent admit the session without a grant.

**Fix.** Any edge answers 403 if the token's region does not use the PoP. Without a grant, the gate names the channel, the pop-agent checks it and the
region, and the session is bound to it. Such a session ends when an edge refuses it.

**Cost.** None measured. `/v1/gate/admission` has the new parameter `channel`.

**Tests.** `TestSessionWithoutAGrantGetsOnlyItsOwnChannel`, `TestAdmissionWithoutAGrantChecksChannelRegionAndPrice`,
`TestEdgeOfAnotherRegionRefusesAPopThatTheTokensRegionDoesNotUse`.
