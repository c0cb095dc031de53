# Money that dead edges strand

Each edge process has [its own account](budget-grants.md#one-account-per-process), which stays reserved after a kill. With repeated kills in a 4 min
window, money stayed unspent and the bitrate fell to the lowest rung for seconds.

## Method

`TestRepeatedEdgeKillsDoNotStarveTheCeilings` kills one of two edges every 24 s in the ledger's model, with 8 seeds. The cap pays for 2,400 kbit/s.

| Attempt | Share of the cap spent | Lowest bitrate of the worst seed, kbit/s |
|---|---|---|
| Before | 0.879 to 0.925 | 401 |
| No long outage reserve in the current window | 0.892 to 0.941 | 449 |
| Spare floors fall from 35% to 5% as floors are stranded | 0.906 to 0.927 | 371 |
| Also, all reserves and reduced steps leave 30 s of ceilings free, in full once 15% of the cap is stranded | 0.928 to 0.937 | 1,587 |
| The same, but only from 11% to 20% | 0.922 to 0.933 | 639 |
| Kept: the long reserve and the reduced steps shrink up to 15%, the others from there to 24% | 0.924 to 0.931 | 980 |

The best row was too eager. After one death it refused a joiner that the cap could pay (fuzz seed 753), and with the ledger lost as well, hazard 7 spent 0.59
in place of 0.70.

The long outage reserve is the smaller cause. Most stranded money is spare floors and reduced steps. On real processes, dead edges held 0.42 of the cap's
rate at the window's end, all of it floors.

## Inheritance was not built

A successor could prove by a directory lock that its predecessor has exited. It still would not know what the predecessor granted after its last request.
Reduced steps would stay reserved for 130 s, and spare floors until the idle time has passed. The proof would free only the long outage reserve, which is the
second row. To free more, an edge would have to write each commitment to its disk before it grants beyond the last one. That also fails with an empty disk.

## What it did not fix

On real processes with an edge fault every 12 s, the bill is 0.94 of the cap before and after. The change also has a cost: with an edge and a PoP both
unreachable, hazard 9 spends 0.80 in place of 0.83.

A later comparison ran the build with and without this change, on idle machines:

| | With | Without |
|---|---|---|
| Bill under edge faults, ten runs on real processes | 0.939 to 0.957 | 0.930 to 0.945 |
| Partly gated runs that do not recover in 2 minutes | 9 of 10 | 8 of 10 |
| Liveness failures in 100,000 fuzz seeds | 74 | 39 |

So it gains 0.01 of the cap, and doubles the rare liveness failures. It stays only for the worst bitrate in the first table. Delete it once a dead edge's floors return.

## Second attempt: the money follows the sessions

The mechanism above is deleted. An adoption now releases the session's whole charge, not only its floor.

| Design | Why not, or result |
|---|---|
| Spare floors have a short idle time, and are released as the meters pass | A cut-off edge may use them at any time in the next 5 min, so this only shortens 20 min to 5.5. It also waits for a dead PoP's meter. Not built. |
| The allowance is a lease that pop-agents witness | It releases everything, but an edge that reaches only players would drop them to the floor. Not built. |
| The reserve unlocks once half of the audience has stayed | All or nothing: a kill during a ledger failover strands a whole account. Not built. |
| Chosen: the edge keeps the charges of lost sessions, and spare floors share a limit with the reduced steps | A killed edge with 47% of the cap's rate keeps 7%. |

| Step | Repeated kills: share spent | Lowest bitrate, kbit/s |
|---|---|---|
| Before | 0.924 to 0.931 | 980 |
| Transfers of ceilings and spare floors | 0.912 to 0.951 | 488 |
| Credits are netted along a chain of dead edges, and the pacer counts them once | 0.936 and more | 1,211 |
| Margins follow the measured arrivals, and full buffers of players without a bucket count | 0.952 to 0.964 | 1,564 |

The second row was worse than before: each death left 130 s of reduced steps for the same sessions, and three of those took the whole cap.

| Test | Before | After | Limit |
|---|---|---|---|
| Dead edge, silent unused PoP | 0.57 | 0.91 and more | 0.9 |
| Even pacing, 5 min | 0.969 | 0.980 | 0.98 |
| Real processes, an edge fault every 12 s | 0.939 to 0.957 | 0.959, one run | 0.95 |

### What failed on the way

- Keeping every lost session's charge would cost 14% of the bitrate after 5 min without the ledger, by estimate. Hence the window of 45 s.
- The commitment's room for arrivals was first added outside the reserved bound. The worst-case model found it within a second.
- A paused edge woke to old reports, whose expired ceilings lowered charges that the ledger had released. Such an echo now lowers nothing.
- An outage reserve of exactly the demand left 1.1% of the viewers stalled on a dead PoP. It now includes the spare floors.
- A short outage reserve of 35 s in place of 45 s lowered the bitrate through a restore from 0.9 to 0.77.
- With the smaller final reserve, stale ceilings kept as little as 0.67 of the bitrate across a window's end. Cutting them early, in its last minute, keeps 0.87 to 0.91 on 8 seeds.
- The money-in-use oracle counted dead edges' allowances as in use. That hid 10 seeds of 177 in which the running edges held almost nothing.
  It now compares the running edges with what the dead ones leave. It cannot ignore the dead: a cut-off duplicate sends the ledger the same messages.

### Left

- A lowered cap is pending for 6 s, not 4. A reduced step ends only when its player has taken a new grant and echoed it, which takes two report intervals after the first round.
- A session that moves to a cut-off edge and on to a third releases a charge that the second edge never had. Its other sessions' grants are then short of that money until they end, and only the meters show them.
- A packed client's step-down is paid for by a shorter hold at equal cost, so its last seconds can fall after the end of the charge.
- Kept charges refused joiners late in a long outage of the ledger, when the allowance had fallen to the floors: 429 ppm of excess stalls in a small `field/budget-partition`.
  Once their grants have ended they now count only against the lasting limit, which gives 172 ppm.

## The loss of an edge, on real processes

`TestLossOfEdgesCostsLittleBitrateInAnHourlyWindow` requires 0.95 of the bitrate, and a reduced step for 97% of about 370 modules.

| Change | Runs | Lowest share of the bitrate | Modules without a reduced step |
|---|---|---|---|
| Before | 5 | 0.912 to 0.996 | 9 to 19 |
| The pacer neither raises nor cuts until the measured spend is later than the loss | 7 | 0.979 to 1.005 | 8 to 21 |
| Also, a resumption gets a reduced step, a grant without one is renewed at once, and a raise waits until that step is paid | 4 | 0.984 to 0.991 | 0 to 4 |
| Also 6% of slack for those steps, in place of 2% | 4 | 0.966 to 0.987 | 1 to 6 |
| Kept: the third row, but a raise waits for one report only, and may fill the later periods' whole limit | 6 | 0.981 to 0.996 | 1 to 6 |

In the third row, an audience of one to five viewers never got its raise, and spent 0.857 of the cap.
