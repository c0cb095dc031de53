# A PoP that answered 403 to every passive session stayed healthy

**Found by** a model-run test of the connectors. One of two PoPs lacked the active signing key, and still got 198 of 400 joiners.

**Cause.** An edge took each 401 and 403 for a gate's refusal, even on a PoP without a gate. The reporter dropped such lines too, unless it knew their session.

**Fix.** Without a gate, the refusal of a valid token with unexpired signatures is an error of the PoP. The reporter looks such sessions up, within half of its search and of its routes, so forged tokens still displace no playing session.
The PoP now gets 11 of the 400 joiners.

**Cost.** A viewer whom a CDN blocks for its own reasons, such as its country, counts as an error there.

**Tests.** `TestRefusalOfAValidSessionBlamesOnlyAPopWithoutAGate` and `TestTokensThatAPopRefusesLeaveRoomInTheSearch`. The second replaces the half of `TestRefusedTokenIsNotSearched` that required the drop.
