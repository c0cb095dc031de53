# Gaps in the budget promise

## Problem

The promise listed four assumptions that ordinary faults break. Each was reproduced before its fix. "Model" is the test world
of `internal/ledger`.

| Gap | Reproduction | Before |
|---|---|---|
| Prepaid seats after restarts, with no sibling heard | Two real edges, 5 starts | 4,630 joins on 2,000 reserved seats |
| Failures that no edge hears of | Model: the edges die 8 s before the window's end, retries every 500 ms | 1.05 of the cap |
| Players that reach no edge | Model; with restarted edges; with meters 90 s late | 1.23; 1.17; 1.19 |
| Players that reach only an edge without the ledger | Model | 1.007 |
| Unsteered sessions, half of the audience | Model: no ledger; a silent meter | 1.30; 1.06 |

## Prepaid seats

No protocol can both keep the cap and let an edge admit alone. In run A, an edge and its pop-agents start for the first
time, and the ledger and the siblings are down. In run B, they all restart on empty disks, and a sibling that is cut off from
them serves the viewers who took the prepaid seats. The edge gets the same messages in both; a PoP's load is no proof, as
those viewers may be stalled or on another PoP. If it admits in A, it does in B, any number of times.

| Option | Result |
|---|---|
| A count on the edge's disk | Fails with an empty or old disk. |
| Pop-agents count each edge's prepaid joins | Fails when they restart too, and needs a second reserve, since the predecessor may have filled its whole floor. Not built. |
| Every sibling confirms that it has seats | Chosen. It costs no money. An edge still starts and admits with no controller and no ledger, but not if a sibling is lost as well. |

`steer fuzz` now checks each prepaid join against the siblings' seats. With the old rule planted, seeds 266, 567 and 698 fail.

## Failures

The halved estimate bounds nothing: a player with a 30 Mbit/s estimate fails twice before its rung falls, and each
success takes the estimate 0.4 of the way back. Paying for the worst case would take 3.3 s more of spend with a 4.5 s retry
interval, 1.1% of a 5 min window, and 40 s more with 500 ms.

The first idea was that an unanswered player retries at the lowest rung. That misses reports that are answered but have lost
their measurements, and an edge that hears every second report. So the player keeps a debt in bytes, which a reply clears only
if the report counted the failures. The model's bill falls from 1.05 to 0.97. Reading the code also showed that an adopted session's
failure was charged at its seat's rate; it is now charged at its ceiling. Doing so for all sessions let 5% of liars, who
reported failures on the premium PoP, cost the others 2.2% of their QoE.

The simulated player had this rule briefly. That changed the physics of every scenario with lost reports, in steer's favor, so it was
removed. The ledger's test model and the browser module keep it.

An overloaded edge may ask for a longer report interval. The retry reserve still covers one usual interval.

## Silent players

In run A a player leaves without a word. In run B it is paused, reaches no edge, and resumes after the ledger has been cut
off. No node and no meter can tell them apart, so either seats are never reused, or B exceeds the reserve. With 40 min
sessions and default seats, never reusing them exhausts a cap of 4,500 kbit/s per viewer in an hour.

| Option | Result |
|---|---|
| Keep seats while any sibling is silent | Rejected on paper: one dead sibling exhausts them, and it misses players that reach no edge. |
| The ledger reserves the unexplained spend | Rejected on paper: the edge has given the seat to a joiner before the ledger sees anything. |
| The edge keeps each seat until the ledger releases it, on the meters' evidence | Chosen. |

Reported bitrates would be a tighter baseline than ceilings, but a player that reports none, or an audio track, would then
lock money permanently. So the gap between ceilings and use can hide some such players, which is the assumption that remains.
They show as soon as the ceilings fall. The first version ignored late meters, which real CDNs have.

## Unsteered sessions

Charging the device's highest bitrate would leave a canary nothing under any binding cap. The reported bitrate is charged
instead, as a seat, since nothing steps it down. It also stands in for a silent meter, which before counted these sessions as free.

## Hazard 6

Its limit of 10% on premium paths had been lowered to 2%. Only 1.1 x the seats came before the ceilings, so when the
ceilings took all the money, 3% could escape. At 1.35 x it passes again. `steady` and `herd` with 30,000 viewers spend 0.990
before and after all of these changes.

## Not covered by the fuzzer

Its runs last under a minute and its caps pay for far more seats than viewers, so it cannot reach the last three gaps. Scripted
tests cover them, and `TestPlayersThatReachNoEdgeStayWithinTheCap` bills 1.20 of the cap on a whole cluster without its guard.
