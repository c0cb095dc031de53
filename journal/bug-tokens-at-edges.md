# An edge sees tokens that can do more than it needs

The project's own journal listed it.

**Cause.** Profiles took only the admin token, and one node-api token serves every node.

**Open.** Profiles now take the node-api token too. That token can still resume a group and read its history. Closing that needs another secret in every
deployment, and was not attempted.

**Tests.** `TestRunningCluster`, `TestTokenThatAnEdgeReceivesResumesNoGroup`.
