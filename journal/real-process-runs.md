# Runs on real processes and machines

## Problem

The same scenario has to run on a laptop and on 1,000 machines that share no disk, get killed and have their clocks stepped,
and the promises must be judged on one true time line.

## Decisions

- **One supervisor for both.** `steer up` is a cluster of one machine. Each machine selects a fault's targets from the seed by
  itself, and a leader is the target of whichever machine runs it. A partition needs no agreement either, because the target
  drops both directions.
- **Faults and status use the child's standard input and output.** An HTTP endpoint for faults would exist in production, behind
  a check. A pipe exists only under a launcher, and its end tells the child that the launcher has died. A paused child cannot
  notice that, so Linux children also get a parent-death signal.
- **Free ports are held, not probed.** Listening on port 0 and closing leaves a gap in which another run, or an outgoing
  connection, takes the port; a killed node leaves the same gap for seconds. The launcher keeps a socket bound without
  listening, which reserves the port and still refuses connections.
- **Peak memory comes from `/proc`.** `ru_maxrss` survives `exec`, so each child would report at least the launcher's size.
- **True time is `CLOCK_MONOTONIC`,** anchored at a machine's first start and stored with the boot ID. Anchoring in each process
  would go wrong for a node that restarts after a clock step.
- **Results are merged inside the cluster.** Reducing each edge's history locally cannot check fencing or durability, which
  compare edges with each other and with the audit log. Machines serve their compressed results, and one of them checks all.
  The history of a destroyed edge is lost; streaming it to a collector would keep it, and was not built.

## Rolling restart

The first rolling restart waited 3 s after each node, and raised the stall ratio of 50,000 viewers from 1e-6 to 1e-4. All three
pop-agents were within their 15 s without admission at once, so joiners waited. Waiting for each node's `/readyz` gave 2.9e-6,
against 1.8e-6 with no restart. Runs with no restart vary from 0.6e-6 to 1.8e-6, which is 5 to 15 stalled viewer-seconds.

At 400,000 viewers the difference is outside the noise: 2.0e-6 against 1.7e-7, in one run each. A second restart run showed where.
Nearly all of its 290 stalled viewer-seconds came in the seconds after each edge's restart, most when that coincided with the onset
of the incident; aggregators, controllers, ledgers and pop-agents added about 4. The simulator reproduced it, and showed three
reasons for which a joiner waited a report interval:

1. A restarted edge took joiners for 1 to 2 s before its first allowance, and its prepaid seats may not be used that early.
2. Adopted sessions used up a sibling's allowance before the ledger's next grant. In the traced case that was the rate limit; seats
   and the bucket, the first guesses, refused nobody.
3. Simulated joiners had no load balancer, so one that picked a stopped or declining edge did not reach another.

Stalled viewer-seconds in the simulator, with 400,000 viewers, four edges restarted in turn, and one seed. The interval between
restarts was 7 s in the first row, 13 s in the second and 9 s in the others.

| Attempt | Steady | With an incident |
|---|---|---|
| Before | 196 | 201 |
| A starting edge declines, and a draining edge announces an even share of its demand | 93 | 100 |
| Also, a refused or declined join goes to a sibling in the next step | 12.5 | 22.4 |
| Shares by region, granted within the existing tiers for spare money. Their 4% was too little, so drains timed out. | 83 | 102 |
| Shares by region, in tiers of their own after the requested ceilings (kept) | 0.8 | 9.4 |
| The kept edge and ledger, with no resent join | 83 | 93 |
| The resent join, with the old edge and ledger | 139 | 163 |
| No restart | 0.3 | 12.2 |

An even share was too small because siblings serve different regions. Adding it to the ordinary demand would also have told the pacer
that edges were throttling. Over seeds 1 to 10, the kept version stalled 37 viewer-seconds against 22 with no restart when steady,
and 223 against 372 with the incident; one seed gave 16 of the 37, and another 155 of the 372. With `cap_ratio` 0.7 and 0.5, no run
exceeded 3.8. A steady run's mean bitrate is 2% lower over the minute with the restarts (3% before); the cause was not traced.

`stall_ratio` on real processes, for 400,000 viewers and 3 minutes, with each pair run side by side on a busy machine:

| Version | Run | No restart | Every node restarted |
|---|---|---|---|
| Before | Incident | 2.9e-7 | 2.1e-6 |
| After | Incident | 2.2e-7, 2.0e-7, 1.3e-7 | 2.4e-7, 3.2e-7, 3.4e-7 |
| After | Steady | 3.1e-8, 1.3e-8 | 1.6e-7, 7.5e-8 |

The extra stalls fell from 121 viewer-seconds to 7 or 8, of 68 million. **The aim of a rise under 10% was still missed**: it was 63%
with the incident, and 5 times in a steady run. In the one simulated seed that was traced, the remaining stalls were single viewers
who were already playing at about 730 kbit/s, with no completed segment on their path. A guess, not tested: an edge that has just
restarted has too few sessions for pooled evidence, and moves slow ones to explore.

The simulated players do not return to a restarted edge, whereas the load balancer's hash returns them all at once. The edge requests
money for that, but no run has measured it.

[rolling-restart.md](rolling-restart.md) continues from here.

## Checking a large history

A synthetic history of the size expected from 60 million viewers in 6 minutes (48 million records, 6 GB) took 189 s, 340 CPU-seconds
and 4.3 GiB on 8 threads of a busy machine. Decoding known scalar fields without reflection cut a 3-million-record file from 14.5 to
4.9 CPU-seconds (three alternating runs). Readers also pass 1,024 records per lock, which a single file does not exercise.
With both changes the large history took 30 s, 71 CPU-seconds and 3.8 GiB, in one run at a somewhat lower load.

## The join resend is optional

The resend of a refused join was first part of every scenario. An independent review found that it changed the player model in steer's
favor: `bench/failover` stalled 3 to 6 times less with it. It is now `player.load_balancer`, off by default. The fault simulation and the
rolling-restart tests turn it on, so their workloads are unchanged.
