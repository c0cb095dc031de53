# The ceilings of `steer explain` contradicted its reasons, and changed with the settings

**Found by** a model-run trial of the dashboard, and an independent model-run test of the operator's tools. After `max_kbps` of a device class was lowered to 1,100, a past decision showed 1,100 in place of 7,800.

**Cause.** A lease holds only the budget's or an override's ceiling. The column ignored the PoP's capacity price, which the reason named, and took the device's bound from the present settings.

**Fix.** Each plan records the device classes' bounds. One function gives both the lowest bound, as `effective_ceiling_kbps`, and the limit that the reason names.

**Cost.** About 10 bytes in each shard record and batch. A log from before this field still uses the present bound.

**Test.** `internal/admin/explain/ceiling_test.go`.
