# `steer init` kept a certificate that no node accepts

**Found by** a model's reading of the code, and an independent model-run test of the operator's tools.

**Symptom.** A node was removed, the authority was rotated, and the node was added again. `steer init` exited with 0 and issued nothing, so the node had a certificate of the retired authority.
The same happened if its role had changed, or its certificate had expired.

**Cause.** The command checked only that the file exists.

**Fix.** It keeps only an unexpired certificate of the active authority for the node's name and role.

**Failed attempt.** The first fix also required the node's hosts. An independent model-run test omitted `--deployment`, and the example file's addresses replaced those of all certificates in use. A new address needs `--renew`, as before.

**Test.** `TestCertificateOfAReaddedNodeCountsOnlyIfItStillFits`.
