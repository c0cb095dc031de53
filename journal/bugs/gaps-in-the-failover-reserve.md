# The reserve for a failover has two gaps, and refuses joiners without the ledger

**Open,** with no tests yet.

**Found by** a model-run test of bc774eeb on real processes, which reserves each manifest on its costliest fallback without a gate. The causes are from reading.

| Case | Result | Probable cause |
|---|---|---|
| 90 of 100 standard players pause behind gates for 100 s, 93 others join, the 90 return, and the gated providers fail | The bill is 1.44 of the cap in two runs, and 0.94 without the pause | A pause frees the failover reserve, but keeps the seat |
| All providers share playlists, and the cheaper one fails | 1.48 in two runs, and 0.80 without the failure | Not traced |
| Gates and one fallback without a gate, short sessions, and an outage of the ledger for 70 s | Every joiner is refused after about 25 s, and the audience falls from 100 to under 50, in three runs. Earlier builds refused nobody. | Not traced |

The last is a cost of that fix. We kept it, since the failover that it pays for had billed 140% with no fault of a node.
