# The standby rejected the edges' public certificate

Found by a model-run test of shared playlists for televisions.

**Symptom.** The standby got no decision. When the edges died, 13 of 13 listed URLs changed to the lowest rung. Its log had only its first error.

**Cause.** It calls the address that players use, and trusted only `trusted.pem`. So did `steer check-provider` and the example backend.

**Fix.** These three also trust the system's authorities. The standby repeats a lasting failure in its log every 30 s.

**Cost.** Any public authority can vouch for that address to them, as it can to players and CDNs. Clients of the admin API, gates and reporters are unchanged.

**Test.** `TestOnlyThePublicClientTrustsTheSystemsAuthorities`.
