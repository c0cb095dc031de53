# A controller without shards could not be verified or backed up

**Found by** an independent model-run test of the operator's tools.

**Symptom.** With more controllers than replicas to place, `steer backup`, `steer audit verify` and `steer audit prune` failed on a healthy controller with `has no audit log`. A script that backs up every controller stopped there.

**Cause.** A directory without an audit log was taken for a wrong path.

**Fix.** Such a directory is valid if it names a controller on which its stored settings place no shard. Its backup has only the identity and the settings, and covers no shard in a restore.
A controller that should have a shard, and has no log, still fails.

**Cost.** None.

**Test.** `TestControllerWithoutShardsIsVerifiedAndBackedUp`.
