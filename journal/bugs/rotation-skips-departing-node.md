# A rotation of the authority cut off a departing voter

**Found by** a model's reading of the code, and then shown by the test below.

**Symptom.** A controller or ledger whose removal was pending kept its old certificate. After `steer rotate authority retire`, no peer accepted it, although its groups still needed its vote.

**Cause.** The activation reissued the certificates of the deployment file's nodes, and the file drops a node when its removal begins. `steer init --renew` had the same gap, and both had it with an outdated file.

**Fix.** Both also reissue every other certificate of the active authority in `nodes/`, with its hosts. The settings revoke a removed node by name, so a new certificate does not readmit it.

**Rejected.** Asking the ledger for the pending removals: a rotation must work while the ledger is down, and the machine with the authority's key need not reach it.

**Cost.** The certificate of a removed node is renewed until the operator deletes its file.

**Tests.** `TestNodeThatTheFileOmitsConnectsAfterEachRotationStep`, `TestRenewalIncludesANodeThatTheFileOmits`. `TestCertificateOfAReaddedNodeCountsOnlyIfItStillFits` relied on the gap to get a
certificate of a retired authority. It now takes that file out of the directory during each step, and has the same assertions.
