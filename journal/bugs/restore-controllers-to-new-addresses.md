# Controllers that were restored to new addresses could not be resumed

**Found by** an independent model-run test of the operator's tools, which followed the manual's four steps.

**Cause.** Only a ledger's restore took addresses from the file. Running ledgers kept calling the old ones.

**Fix.** `steer resume` sends the file's controller addresses. The ledger commits those at which the controller answers, if it does not answer at the old one, so an outdated
file moves nothing.

**Cost.** An optional field in the resume request.

**Test.** `TestProceduresOnRealCluster/ControllersAreRestoredToNewAddresses`.
