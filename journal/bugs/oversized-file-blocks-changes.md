# A valid file blocked every later change

**Found by** an independent model-run test of the operator's tools. A compact file under 2 MiB started a deployment, after which a cap, a drain and a restore all failed.

**Cause.** Only later versions checked the size, and they checked the stored form, which is larger.

**Fix.** `steer settings check`, `steer bootstrap` and `steer settings apply` limit the stored form to 3 MiB, and check that it parses. Every other change needs only to fit in a Raft entry
of 4 MiB, so a deployment that an earlier release accepted can be changed. No cost.

**Test.** `TestEveryStorableDeploymentCanBeChanged`.
