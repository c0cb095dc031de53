# An edge with older settings answered valid sessions with 403

An independent model-run test of the edges appended a channel while an edge was down.

**Cause.** An unknown identifier counted as an invalid token.

**Fix.** A stock player gets its own pathway and state back, and a module 503. The ceiling of an unknown channel is given in the first channel's limits.

**Cost.** None.

**Tests.** `TestSessionOfNewerSettingsGetsNoFinalRefusal`.
