# Lowering a declared capacity started a critical incident

**Found by** an independent model-run test of the operator's tools. After the rollback of a mistyped `capacity_kbps`, the PoP "reported 10% of its earlier capacity".

**Cause.** The status compared a declaration with its peak, as if the PoP had reported it.

**Fix.** A declared PoP is compared with no peak. Its viewers' measurements still fault it.

**Test.** `TestLoweredDeclarationIsNoLossOfCapacity`.
