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
of the incident; aggregators, controllers, ledgers and pop-agents added about 4. The aim of a rise under 10% is missed, from a base
that is almost zero. The likely cause, not confirmed: simulated joiners have no load balancer in front of the edges, so one that
picks the stopped edge waits a whole report interval.

## Checking a large history

A synthetic history of the size expected from 60 million viewers in 6 minutes (48 million records, 6 GB) took 189 s, 340 CPU-seconds
and 4.3 GiB on 8 threads of a busy machine. Decoding known scalar fields without reflection cut a 3-million-record file from 14.5 to
4.9 CPU-seconds (three alternating runs). Readers also pass 1,024 records per lock, which a single file does not exercise.
With both changes the large history took 30 s, 71 CPU-seconds and 3.8 GiB, in one run at a somewhat lower load.
