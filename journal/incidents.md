# Incidents and the timeline

## Problem

A ledger kept findings, 15 minutes of charts and the canary comparison in memory. A restart erased them, a relapse overwrote a
resolved finding, and nothing said how many viewers an incident had hit.

## Storage

Raft would give all ledgers one list, but the incidents that matter most include the loss of the ledger's quorum. So each ledger
tracks incidents by itself, writes its own files, and merges its peers' records every 5 s. Of two records of one incident, the one
that heard more nodes for longer stays. Loading a file and fetching from a peer are the same merge. The Raft design was not built.
The price is that ledgers may differ by a second or two, and that a crash of all of them loses up to 15 s of charts.

An incident's effects are computed from the timeline's frames, not accumulated. They need no state of their own, and they work for
a start that is learned late: after a partition of five minutes, the pop-agents' record of when each PoP last had its capacity
dated the loss within 2 s.

## Diagnosis

The test is `go test -tags extended ./internal/admin/incident`: nine scenarios, ideal and field, at 30,000 viewers in 6 regions
with 25 ISPs each. They have 26 faults. We recorded one ledger's snapshots, and tuned on replays. Each row adds to those above it.

| Rule | What it showed |
|---|---|
| A PoP under 75% of its capacity is an incident | Field `steady` had 15 incidents, because other tenants' load varies. |
| Half, with a notice from 75% | None. |
| An ISP's troubled share is compared with the median ISP on that provider, and 30 points more is a peering fault | All 15 broken pairs were found, and also 12 false ones: viewers who had moved to a slower provider reached about 50%. |
| 65 points for peering; 30 on all links at once for the last mile | No false pair in `peering`. |
| Whichever came first explains the other: a degraded PoP or an impaired link | Removed 15 false underdelivering PoPs from `peering`, and three false peering incidents from `silent-brownout`. |
| Faults that only measurements show start 4 s earlier | Peering was dated 5 to 6 s late, and a brownout with a ramp of 20 s was 12 s late. Now 2 s and 8 s. |
| A reported loss of capacity outranks failing requests | Seed 2 had named the wrong cause once. |
| A PoP's estimate must be bad for 30 s | After other changes to the system, field `steady` had brief incidents again. |
| An idle PoP's estimate starts no incident | On seed 3, an empty PoP's estimate fell to 4% when 46 viewers arrived. The estimate is still wrong, and still raises a finding. |

The planner's own verdict on a link could not be used. It expires soon after the viewers leave, so the list shrank while all links were
still broken, and a lease names only one reason. A link now stays impaired until viewers have used it without trouble. Its end is therefore
late, by 35 s to over 100 s. Slow viewers alone were no test either: in the field, over 40% of an ISP's viewers were at times slow on an intact link.

## Results

| Seed | Runs | Faults named | Worst start | Worst count of viewers | Incidents that match no fault |
|---|---|---|---|---|---|
| 1 | 18 | 26 of 26 | 8 s | 2.3% | 2 |
| 2, on an earlier revision, without `real-traces` | 16 | 24 of 24 | 8 s | 5.9% | 1 |
| 3 | 18 | 26 of 26 | 7 s | 4.3% | 0 |

Runs end 45 to 60 s after their last event begins or their last fault ends. Each of these seeds led to a rule, so none is held out. Before the
last rule, seed 3 named all its faults and had one false incident. Field `steady` then had no incident on four new seeds. Moves, refusals,
stalled time and bitrate were checked against a constructed incident only, not against the simulator.

The dashboard showed 6 hours of history at 8,000 cohorts after 0.57, 0.30 and 0.40 s, on a heavily loaded machine.

## False findings, and faults that are not total

`steer up` opened with four false incidents, and a cluster with no viewers called every PoP that other tenants loaded critical. The findings had repeated the
controller's verdicts, which must be quick and may be wrong. The monitor now weighs the evidence itself. We replayed seeds 11 and 12, and a run of `steer up`.

| Rule | What it showed |
|---|---|
| Compare the estimate with the capacity that other load leaves, and only once viewers have asked for half of it. Measurements start nothing while an audience is 1.5 times its average. | Together: no critical finding in `steady` (before, 31 to 40 PoP-seconds), and no false incident in `steer up` or `real-traces`. |
| A tenth of a PoP's requests failing is a warning; three PoPs of a provider confirm each other | `slow-requests` had no incident and now has one. `error-storm` counts all its viewers, not three quarters. |
| Date a brownout from the start of its estimate's fall | Its start was 7 to 8 s late, and is now within 4 s. |
| A silent node counts at once, for the edge that `demo` kills for 5 s | Wrong: a restarting ledger made an incident of all nodes. It now needs 4 s since the node's last status. |
| A PoP stays unknown for 3 s after its agent's pause | Before, a pause gave an incident for each provider. |
| Count a volatile finding's 30 s from when it became severe | Seed 21 named all its faults before this rule, but had two incidents that match none. |
| A partial failure lasts until under 1.5% of the requests fail, and the average is quicker | `blackhole`, which viewers leave within seconds, is named in both its regions. |
| A last mile needs 15 points beside another in its region, and seconds without a sample of the other links do not count against it | The new seed 31 had missed an ISP with fast lines, and called another's fault peering. |
| Lost telemetry starts no `pop_failing` without stalls, and half the evidence suffices beside three failing PoPs | That seed had also two false incidents, and counted 88% of `blackhole`'s viewers. |
| One second in which 15% of the requests fail counts too | The new seed 51 had named 32 of 33 faults, with no false incident. A quicker controller had emptied the blackhole in 2 s. |
| A failing PoP explains a link only after 10 s, as a degraded one does | Under that controller, a peering fault of seed 1 made a PoP fail, and so hid itself. Seeds 1, 21, 31 and 51 each led to a rule, so none is held out. |

These rules used the scenarios that are held out from the controller. In `steering-loss`, steer cannot see the players that
reach no edge, so it names no loss and counts about half of a dead PoP's viewers. `origin-stall` gives one incident for each provider, and `frozen-reports` one for its two faults.

## Congestion from large segments

Small changes to the controller made three cases fail. In each, a run of large segments had congested all providers at once, and a false
finding either was an incident or joined a later one. The median PoP's target bitrate shows such a run first: it fell to 70% of its average
before the viewers became slow. The monitor now calls the service congested under 85%.

| Effect of the congestion | Rule |
|---|---|
| For 5 s, 10 to 20% of the requests to several PoPs of one provider counted as failing, and those PoPs confirmed each other. | A partial failure needs twice the evidence during congestion. |
| An edge found one link impaired, so all its viewers counted as troubled until that verdict expired. | Impaired peering that begins in congestion is reported after 20 s, or once three links of the provider have it. Until then, one intact sample ends it. |
| One ISP had 38% slow viewers on its other provider, about twice the typical share. Its peering fault passed for one of the last mile. | Only the share above twice the typical one is excess. |

Our first attempt also doubled the evidence beside three failing PoPs, and counted 79% of the viewers of seed 51's `blackhole`.

We replayed 103 recorded runs of several controller revisions and seeds, with 147 faults. The rules named all of them (before, 143), with starts
within 7 s. Four incidents match no fault (before, 23), none in `steady`. Seeds 1 and 51 led to the rules; the 12 runs of seeds 2, 3 and 4 did not.
