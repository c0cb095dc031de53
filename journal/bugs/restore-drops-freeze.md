# A restore ended the freeze of its backup

**Found by** a model-run test of the operator's tools. In a freeze, the ledgers, controllers and edges lost their disks. After the restore, steering ran again with no message.

**Cause.** The ledger's state has only the times of the orders, and a backup omitted `freeze.pb`.

**Fix.** A backup copies that file, and a restore writes the newest order of its backups. A later order of any node still wins.

**Cost.** None. A backup of an earlier release has no order.

**Test.** `TestRestoreKeepsTheNewestFreezeOrderOfItsBackups`.
