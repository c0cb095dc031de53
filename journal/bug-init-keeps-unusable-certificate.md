# `steer init` kept a certificate that no node accepts

**Found by** a model's reading of the code, and then shown with the commands.

**Symptom.** A node was removed, the authority was rotated, and the node was added again. `steer init` exited with 0 and issued nothing, so the node had a certificate of the retired authority.
The same happened if its role or host had changed, or its certificate had expired.

**Cause.** The command checked only that the file exists.

**Fix.** It keeps only an unexpired certificate of the active authority for the node's name, role and hosts.

**Test.** `TestCertificateOfAReaddedNodeCountsOnlyIfItStillFits`.
