# Late meters locked out short sessions

**Found by** generated whole events. Event 522, with sessions of 5 minutes and most meters 15 minutes late, refused 59% of the joins of 400 viewers at a bill of 67%.

A trace of each round's money showed five causes. Their first guess, that departed viewers keep their floors, was a small one.

| Cause | Fix |
|---|---|
| Each fall of the manifests on a PoP with a prompt meter counted as a failover to a late one, and no rise undid that after 25 s. | Falls and rises both count. |
| That late PoP changed with the jitter of the readings, so a rise was taken from another PoP than its fall. With the first cause, the charges were over three times the cap's rate. | It changes only for a difference of 15 s. |
| The noise of passive players counted as proof of silent modules, and kept floors of 25% of the cap where modules had 2%. | At most the peak of the floors is kept for that. |
| Manifests shrank with the likely spend, but seats come from what its bound leaves. Joiners waited while others got whole shares. | They shrink with both. An edge also drops the part of a manifest above the share that its seats cannot pay. |
| The prior of the departure rate had the weight of 16,200 viewer-seconds, so a small audience learned its sessions' length in minutes, and one without reports never. | Its weight is 3,000, and its value the turnover that the meters show. |

The first, the third and the shrinking took event 522 to 6.8% refused, and all to 0.6%, at a bill of 86% and a QoE of 1.69 instead of -2.79. The test of small audiences went from 19% to none, with the last cause and the edge's part of the fourth.

**Cost.** Players that fail over unseen to a late meter count less if joiners replace them on the prompt one.

**Open.** An audience of only passive players is the expected failure `late_meters_lock_out_short_sessions`; see [why](../paused-manifests.md#what-no-rule-can-fix).

**Tests.** `TestShortSessionsJoinBehindLateMeters`, `TestShortSessionsJoinBehindPromptAndLateMeters`, `TestReplacedDeparturesAreNoFailoverToALateMeter`.
