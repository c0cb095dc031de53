# A rotation of the directive key refused a paused player for good

An independent model-run test of the operator's tools paused a polling client for 40 s, and rotated the key meanwhile. Its `RELOAD-URI` then got 403, although its playback token was valid.

**Cause.** That URI had only the state, which the directive key signs. An edge falls back to the token, but only the module added it.

**Fix.** For a player without the module, `RELOAD-URI` repeats the request's token. It is not verified while the state is valid, so only a text of at most 256 characters of the token's alphabet is repeated.

**Result.** The first case gets 200.

**Cost.** About 130 bytes in each request and reply of such a player; the time was not measured. Four tests expected no token in that URI.

**What stays.** A player that has outlived its token, or has none, has only its state. After a retirement, an edge cannot tell that from one which a stolen key signed.

**Test.** `TestReloadURIOutlivesTheKeyOfItsState`.
