# A PoP that answered 403 to every passive session stayed healthy

**Found by** a model-run test of the connectors. One of two PoPs lacked the active signing key, and still got 198 of 400 joiners.

**Cause.** An edge took each 401 and 403 for a gate's refusal, even on a PoP without a gate. The reporter dropped such lines too, unless it knew their session.

**Fix.** Without a gate, the refusal of a valid token with unexpired signatures is an error of the PoP, unless the edge has seen it serve a token of the same signing keys within 30 s. The reporter looks such sessions up, within half of its search and of its routes, so forged tokens still displace no playing session.
The PoP now gets 11 of the 400 joiners.

The first fix lacked that condition. A second model-run test found that five viewers whom the CDN blocked by address then made both healthy PoPs fail, and sent all joiners to the premium one.

**Cost.** A blocked viewer still counts as an error on a PoP that serves no other logged session of its edge.

**Tests.** `TestRefusalOfAValidSessionBlamesOnlyAPopWithoutAGate`, `TestRefusalOfOneViewerDoesNotBlameAPopThatServesOthers` and `TestTokensThatAPopRefusesLeaveRoomInTheSearch`. The last replaces the half of `TestRefusedTokenIsNotSearched` that required the drop.
