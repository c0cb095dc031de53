# The example backend sent viewers to PoPs that had not admitted them

**Found by** a model-run test of the clients, with ffmpeg behind `deploy/backend`.

**Symptom.** A passive player that `bravo-east` had admitted played from the drained `alpha-east`. From reading, the viewers who start while no edge answers could go to a premium, gated or drained PoP.

**Cause.** A passive player got the manifest of all pathways, and took the first. The fallback used whichever PoP had admitted its session, up to 5 minutes earlier.

**Fix.** A passive player gets the `plain-` manifest. The session API's `allows_fallback` marks a standard PoP without a gate, and the fallback goes to the last such PoP that admitted any session.

**Tests.** `TestPassivePlayerGetsThePlainManifest` and `TestFallbackIsOnTheStandardPopThatLastAdmittedASession`.

**Cost.** One more member in the session API's reply. Without such a PoP, viewers get 503 while no edge answers. A backend without viewers still learns of a drain only within 5 minutes:
each renewal creates a session that the budget reserves.
