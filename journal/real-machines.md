# Runs on real machines

## Problem

One machine hides cross-site latency, silent partitions, real power loss and costs that grow with the number of peers. The runs
below used virtual machines whose traffic goes through tunnels on their own cores, and whose speeds differ by up to a factor
of 2. The scenarios are in `scenarios/machines/`, and the figures that still hold are in `docs/performance.md`.

## Runs, in order

| Machines | Run | Commit | Outcome |
|---|---|---|---|
| 23 | 1 million viewers, 3 minutes, no fault | before 13a694a | Worked at the first attempt. p99 latency 1,542 ms. |
| 23 | `random-faults` | 13a694a | No result: the load generator's machine disappeared after about 29 minutes, with the PoPs' record. A machine that ran only `steer sim` disappeared too, and the generator stayed under 1 GiB in the repeat, so memory is an unlikely cause. |
| 19 | `soak` | 13a694a | No violation. The control plane's memory was flat. The generator's grew from 4.2 to 10.4 GiB and stayed there. |
| 50 | `kiwara` | 9f10a05 | No violation. Each pop-agent used 100 MiB, twice as much as on one machine. |
| 200 | `site-loss` | 32f9afd | No violation and few stalls, but the bitrate fell from 4,136 to 730 kbit/s in the window's last two minutes. |
| 23 | `random-faults`, again | de32ddf | No violation. |
| 1,000 | `sixty-million` | 10f5414 | No violation at the first attempt. 95.6 cores; `merge` took 63 s. |
| 16 | `report-flood` with 4 million viewers | 25576c1 | Invalid: the generator fell 3.8 s behind. p99 latency 4,364 ms, and 0.7% stalled. See [overload.md](overload.md). |
| 999 | `sixty-million`, with `region_skew` 1 and aggregators by shard | e359043 | No violation, but the generator's lag reached 10.3 s, so `merge` exited with an error. 107.6 cores, p99 1,603 ms, stalls 0.0016% (before: 0.05%). Not repeated. |
| 200 | `site-loss`, with standby pop-agents | 5c31b98 | No violation. The bitrate stayed between 4,040 and 4,080 kbit/s in the last three minutes (before: down to 730). |
| 50 | `kiwara` | 5c31b98 | No violation. 4.92 cores. |
| 23 | `random-faults`, with another schedule | 5c31b98 | No violation, at 98.1% of the cap. `merge` still exited with an error: the last pause of an edge's machine spanned the scenario's end, and its launcher killed the edge, which had not stopped in time. |

## What they found

- **gRPC kept the first 256 KiB of each stream for replay**, which cost 1 to 3 MB per peer and would have been about 1 GB on a
  ledger with 1,000 peers. The pop-agents' size showed it. See [transport.md](transport.md).
- **A lost site starved the window's end.** Its pop-agents died with its edges, so the dead edges' allowances could not be checked
  against any meter, and the same viewers were paid for twice. Losing either role alone does not do this. The summary's
  mean bitrate of 4,246 kbit/s hid it; only the time series showed it. See [site-loss.md](site-loss.md). The fix was measured in
  simulation, and later on 200 machines.
- **Catch-up is the controllers' peak.** In the fault run the five controllers' peaks summed to 2,682 MiB against a usual 500.
  Two of them refilled empty disks, which was the wrong guess; see [overload.md](overload.md).
- **Two edges per region are too few for a mass failure.** The 1,000-machine run killed every tenth control-plane machine. Each site had
  170, so the kills hit the same positions in all three, and placement gives a region the edges at equal positions: 11 regions lost
  all their edges, against about 3 for independent kills. 132 PoPs lost both pop-agents. Stalls grew steadily to 0.2%, as joiners
  who wait would make them, and the bitrate sagged from 4,500 to 2,700 kbit/s, as dead edges beside unmetered PoPs do in simulation.
  Neither cause was confirmed from the logs.
- **The first 1,000-machine run and the flood resent refused joins to a sibling**, which is now `player.load_balancer` and off by default.
- **The first 60-million run had a region skew of 0.7, not 1.** With 1, the largest region's aggregator would take 4.8 million events a
  second, which extrapolates to 0.55 cores. A region could not yet be split over aggregators; see [placement.md](placement.md).
- **The second 60-million run costs more per viewer than the first**, 1.46 times the 4-million run against 1.35. It has a larger first region and
  another layout; the shares were not separated. Its generator was also changed, to send fewer and larger batches in large regions.
- **The report does not say which generator process lagged, or when.** The players' logs have a burst of timeouts in the 5 s after the kills, and
  one controller's machine was unreachable at the end. Neither is shown to be the cause.

## Packed batches at 977fe45

A trusted relay can send many players' reports in one request, which costs an edge 0.9 µs for each. Real players cannot, so these runs show only how the rest
of the system scales. They are of release 977fe45, in the ideal world, with the scenarios of `scenarios/machines/`. The checker found no violation, but the last run did not pass, because of its generator's lag.

| Run | Viewers | Faults | Cores | Decision latency p99, max |
|---|---|---|---|---|
| `steer bench --packed`, one machine | 4 million | None | 2.9 | 1.3, 1.4 s |
| `soak`, 70 minutes, 19 machines | 4 million | None | 3.8 | 1.8, 3.0 s |
| `site-loss`, 200 machines | 4 to 12 million | A site cut off | 18.5 | 1.3, 3.7 s |
| `sixty-million`, 999 machines; the generator once fell 10 s behind | 60 million | 51 machines' processes killed for 90 s | 108 | 1.6, 100 s |
