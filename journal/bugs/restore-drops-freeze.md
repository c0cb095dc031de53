# A restore ended the freeze of its backup

**Found by** a model-run test of the operator's tools. In a freeze, the ledgers, controllers and edges lost their disks. After the restore, steering ran again with no message.

**Cause.** The ledger's state has only the times of the orders, and a backup omitted `freeze.pb`.

**Fix.** A backup copies that file, and a restore writes the newest order of its backups. A later order of any node still wins.
A second model-run test lost the freeze with a backup of 5a9f0395, which lacks the file. A ledger's restore now also takes the order from the audit log.

**Cost.** For such a backup, the log since its last order is read once more. A pruned order is lost.

**Tests.** `TestRestoreKeepsTheNewestFreezeOrderOfItsBackups` and `TestRestoreTakesTheFreezeOrderFromTheLogOfAnEarlierReleasesBackup`.
