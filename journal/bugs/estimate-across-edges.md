# An edge took a new throughput estimate for old after a poll at its peer

**Found by** `steer fuzz`, seeds 18966, 35081 and 35990.

**Symptom.** A cohort of a few standard players got its first fresh decision up to 0.9 s late.

**Cause.** An edge dated a changed estimate by the session's previous poll at that same edge. The first one after a change of edges was thus never fresh.

**Fix.** `RELOAD-URI` has the digest of the last estimate, in the parameter `estimate`. An estimate that differs from it has changed since the state was issued. The digest is not signed, because a player can report any estimate anyway.

**Rejected.** A field in the signed state, which tokens and gates share.

**Cost.** Up to 18 bytes in each poll of a standard player, and in its reply.

**Tests.** `TestEchoDatesAnEstimateThatHasChangedSinceAPollAtAPeer`, `TestReloadURIEchoesTheLastEstimate`, and the seeds in `failedPlans`. Two checks allowed only `state` in `RELOAD-URI`, and now allow this parameter too.
