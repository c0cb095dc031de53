# A module got no signature of a provider that began to sign

**Found by** a model-run test of the clients. After one provider stopped signing and another began, no reply had `X-SIGNATURES`.

**Cause.** `NeedsRenewal` compared the number of the token's fields with that of the signing providers. A ceiling group's field counted as a signature too.

**Fix.** It compares a hash of the set of labels.

**Cost.** Each module gets new signatures once when a provider stops signing.

**Test.** `TestSignedTokenStatesItsCoverage`.
