# Witnesses, histories and generations

**Problem.** Five known issues had one cause: no message said which log it belonged to, and nothing outside the ledgers' disks had to confirm their voters.
Two lost confirmed changes by continuing an outdated log, one reverted settings in a restore, and two cost availability. Each had been narrowed by a guess:
a 2 s timeout, the time of a settings version, or the admin token that made it. Ledgers that a restore had superseded could also go on selling credit to the edges.

The plan was a history and a signed generation in every header and file, member identifiers that are never reused, and a restore that lists and imports settings.

## What was built

| Rule | Ends | Deletes |
|---|---|---|
| A cold start of the ledger waits for a majority of the controllers, and so does the addition of a voter. The controllers already did the same with the ledgers. | `outdated-file-hides-added-ledgers`, `removed-ledgers-continue-old-log` | The timeout as evidence, provisional answers, and two of the replica host's three lists of awaited nodes |
| Headers name the history. A node leaves one that most of its peers contradict. | `trial-settings-without-ledger` | The comparison of the settings' times |
| Headers name the generation. Money and decisions do not cross it. A pool's member needs a pop-agent or aggregator as its witness. | Two logs that both spend | |
| The authority may sign a generation, which then admits its ledgers under any name. | `restore-under-removed-names` | |
| Settings of an unidentified directory count if most nodes have the same bytes. | `upgrade-without-identity` | The admin token as an identity |

The last rule also recovers the stored data of 977fe45, which has no token: a restore now keeps its cap of $300, not the backup's $250.

## Later fixes of the resume

- `restore_omits_uncommitted_slice`. The receipts lack a slice if no shard passed on its round, or if every edge has restarted. The generation now fences such a slice in flight, a leader commits one that it holds before it reports,
  and the resume waits for each shard's report, or for the end of the longest slice. The oracle used to count every slice that was ever sent. It now drops an unacknowledged one when the shard reports from a later generation, and so reports any sale from it.
- `joiners_wait_after_restore_with_pool`. A resume gave all floors of the receipt a new full lifetime. In seed 248, 58% of them had been silent for 57 of their 60 s, and the ledger held floors for 3.5 times the audience.
  The receipt now has that part and its end, which stands if every PoP's meter has been read since. A pool only lengthened the halt.
- A pool always counted as an edge that had left, since no list named its members. Its resume took 153 s, and without a counter that time cost twice the PoPs' capacity, which can be the rest of the window's cap.
  Only a member that a witness has answered can take credit, so the witnesses' lists are complete. If all listed members report, and no witness has restarted or forgotten one since the newest receipt, the halt is now 5 s, and the bitrate stays.
- The counter of a drained PoP stands still under its last grants, so the receipt listed it as stuck, and the halt counted at twice its capacity: 1.75 of the bill in the test. A PoP from which nobody reports now counts at its charges, as in a running ledger, which gives 1.04.
- The receipt rounded the liability up to coarse steps, so after a resume the status showed a later window at up to 119% of its cap (fuzz seeds 311 and 332). It is now exact: 22 steps with 50 shards, not 15.

The restore on real processes now spends 87 to 88% of its cap in three runs, not 64 to 80%, which ends `restore_unspent_money`. These fixes and other changes of the budget were measured only together.

## The model

`tools/generation_model.py` searches two abstractions exhaustively. Both are safe, and each removed guard reaches the bad state.

| Model | States | Guards that it needs |
|---|---|---|
| Cold start with 3, 4 and 5 controllers, any of which lose their disks | 43, 124, 419 | No timeout; the majority before the change; an empty disk is no witness |
| A restore beside running old ledgers and controllers, with a named edge, a diskless member and two pop-agents | 674 | The generation in the header; the member's witness; all witnesses at the resume; the witness's timeout in the wait |

It has no witness whose disk goes back. A majority of those defeats the rule, unless another node answers within 2 s. Duplicated pop-agents have [their own model](declared-headroom.md).

## Simpler than the plan

- **No member identifiers.** A removed ledger gets no witness, because the controllers refuse its name. A name that returns recovers like any old disk. Identifiers would have changed Raft's stored memberships, and added nothing.
- **No override command.** A restored log needs no witness, so `steer restore` from the ledgers' own directories is the override.
- **The generation is a field of the settings,** numbered by the restored version. It needs no file, and spreads only once it is committed, so one ledger that is restored by mistake fences nobody.
- **The signature is optional.** Requiring it would put the authority's key on the path of every restore. It is needed only to overrule a revocation.
- **The merge of lost settings stays.** A list at the time of the restore misses the nodes that are down.

## Rejected, and what failed

| Option | Why not |
|---|---|
| Any one node as the witness | One node that missed the change lets the old log continue. |
| A majority of all other nodes | A loss of the edges, the most numerous role, would stop the ledger. Without the controllers it has nobody to give money to. |
| Pop-agents, as planned | A deployment may have one or two, so a majority tolerates no failure. |
| Only pop-agents as the members' witnesses | Their outage would end all credit of a pool. |
| A timeout of 10 s for the members' witnesses | The resume waits for it, and 3 of 162 fuzz seeds with a restore and pools missed their deadline. They pass with 3 s. |
| The ledger's history identifier for unidentified settings | Histories of a8c4d8d have none. |
| Only edges leave a trial's history | Fuzz seed 208424 still had no tokens 16 s after the ledger's return, whether the trial's pop-agent granted tokens that the edges refused, or granted none. It passes once that agent takes a controller's settings. |

**Costs.** Restarted ledgers wait while a majority of the controllers is down, where they led after 2.2 s. A pool gets no credit while it reaches neither a pop-agent nor an aggregator, and its resume after the loss of a member takes about 4 s longer.
A later change that only a minority of unidentified directories holds is logged and kept in a file, but not imported; with a8c4d8d's token, one holder was enough.
