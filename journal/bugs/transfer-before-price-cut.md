# A transfer from before a price cut released too much

Found by `steer fuzz`, in seeds 30516 and 32121 of 6,000.

**Symptom.** The liability of a dead edge fell to 0 while sessions that no peer had adopted still held its grants. The ledger could give their money away, so the bill could exceed the cap.

**Cause.** An adopter without the ledger priced its transfers during a price rise. The rise was then set back, and the ledger scaled the issuer's liability down. The adopter scaled its credits too, but reported the transfers unchanged.

**Fix.** A price cut scales the pending transfers by the same factor as the credits. The ledger takes transfers only from an edge that has the newest settings, so none arrives unscaled.

**Cost.** The factor is that of the largest cut, so less money can return than the sessions had.

**Test.** `TestPendingTransferFollowsAPriceCut`, and both seeds in `failedPlans`.
