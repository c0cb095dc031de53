# Passive viewers without a gate vanished from the telemetry when their tokens expired

**Found by** a model-run test of the connectors, with tokens of 60 s and no fault. The status showed 80 of 160 viewers, and the PoP was at 129% of its capacity.

**Cause.** An edge ignored the lines of an expired token. A poll or a gate renews a token, and these players have neither.

**Fix.** The expiry does not apply to a session that only its log shows. The line comes from the authenticated CDN, which has served the request whatever the token's lifetime. The case now shows 160 of 160 at 78%.

**Cost.** None measured.

**Test.** `TestPassivePlayerOfALogCountsBeyondItsToken`.
