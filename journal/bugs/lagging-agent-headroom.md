# A pop-agent with old settings granted the old declared headroom

An independent model-run test of the edges cut an agent off from the ledgers and lowered a headroom from 300 to 20. 300 viewers arrived in 10 s.

**Cause.** Only the agent read the declared figure.

**Fix.** Each token request has the edge's settings version and its figure. An agent with an older version keeps to the lower one, and grants nothing if the PoP
has started or stopped reporting. 20 viewers arrived.

**Tried.** On paper, refusing an older agent's tokens stops all joins if both agents lag.

**Cost.** Four more fields in the token requests.

**Tests.** `TestAgentWithOldSettingsKeepsToTheHeadroomThatAnEdgeDeclares`.
