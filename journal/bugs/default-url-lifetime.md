# Paused players lost their floors under default settings

Found by an independent model-run test of the budget.

**Symptom.** Passive players paused for 70 s, joiners took their floors, and they resumed: 139% of the cap.

**Cause.** An unset `budget.media_url_lifetime` meant URLs that never expire, and was charged as 0.

**Fix.** It is 24 h, the longest valid value, and every session reply has `media_expires_at_ms`. The same run now bills 82%.

**Rejected.** Refusing a file without the field would stop deployments that have only modules.

**Cost.** Without the setting, a player without the module that leaves a provider without a gate keeps its floor for a day. On `field/steady` and `field/kickoff` (4,000 viewers, one run each), all fixes of the floors together change the share of the cap spent from 95.0 to 94.8% and from 86.6 to 86.7%, and the mean bitrate from 3,901 to 3,903 and from 3,479 to 3,481 kbit/s. Neither refuses a join. `field/provider-outage` goes from 3,126 to 3,095 kbit/s, and from 2.2 to 2.5% refused joins. These runs compare with a8c4d8d, and include the first fixes of the edges. Their only provider without a gate is premium.

**Test.** `TestPausedUngatedPlayersStayChargedUnderDefaultSettings`.
