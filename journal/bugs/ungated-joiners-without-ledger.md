# Without the ledger, few players without the module join on a PoP without a gate

**Found by** an independent model-run test of the budget. With 80% of the cap free, 11 of 60 standard joiners were admitted during an outage of the ledger; a8c4d8d admitted all. It is open, as
`ungated_joiners_without_ledger`.

**Cause.** The [limit for manifest floors](killed-edge-url-lifetime.md). Whatever an edge may give to manifests alone stays reserved for the URL lifetime if it is killed, since it may instead be cut off.

**Failed attempt.** Adding the edge's even share of the spare floors to that limit admits all 60 in the ledger's model. A crash loop then strands 100% of the cap for 24 h, where
`TestKilledEdgeKeepsOnlyItsManifestFloorsForTheURLLifetime` allows 12%.

**Test.** `TestUngatedJoinersAreAdmittedWithoutTheLedger`.
