# The plant

Times are of one core of an AMD EPYC virtual machine that other jobs shared, so differences below about 5% are noise.

## Layout

Every tuning run pays for the plant. Ten minutes of 100,000 viewers are 600 million viewer-steps, but only 30 million
segments and 30 million reports. The target was 10 CPU-seconds.

- A buffer is stored as the step at which it empties, and requests, reports and stalls sit on timer wheels. An idle
  player costs nothing. Only requests in flight, in a dense array of 32-byte slots, are visited in each step.
- Stalls and bitrates are counters that change on events, summed once per step and partition.
- Bytes and rates are integers, so sums do not depend on their order. A partition is a random sample of one region with
  its own random streams, and the scenario alone fixes the partitions. Threads and processes therefore change nothing.
- The world, the audience, the requests and the reports have separate streams, so two policies see the same viewers.

| Change, each by itself | Run | Before | After | Kept |
|---|---|---|---|---|
| Load the viewers of all due timers in a short loop before handling them | 100,000 viewers, 600 s | 15.8 s | 8.2 s | yes |
| A polynomial in place of `math.Exp` for the noise | 100,000 viewers, 200 s, 3 runs | 2.93-3.15 s | 2.74-2.89 s | yes |
| Sum a PoP's demand from its bins, not per download | same | 2.74-2.89 s | 2.49-2.92 s | no: within noise, and a fixed cost per PoP that small worlds would pay |
| The same early loads for reports | 1 million viewers, 30 s, 3 runs | 5.45-5.63 s | 5.24-6.10 s | no: viewers with one report phase are already adjacent |

Wrong guess: I estimated 4 s from instruction counts, and expected 12 MB of state to stay in cache. The profile had 44%
of the time in the first touch of a viewer, one memory latency each, because the unpredictable branches of the handlers
kept the loads from overlapping. What remains is flat: no function has over 13%.

The final plant took 10.4 to 11.3 CPU-seconds for the first run of the table while the machine had about 1.5 runnable
threads per core. The 8.2 s is from a nearly idle machine.

At 4 million viewers, 20 scenario seconds and the set-up took 18.8 s on one worker, 6.3 s on 4 and 3.7 s on 16, in 0.8 GB.
One of 500 parts of a world of 60 million viewers and 120,000 cohorts starts in 0.25 s, and uses 21 to 42 of its 2,100 PoPs.

## Fair shares from histograms

An exact max-min share needs every demand of a PoP in one place. A histogram with a count and a sum per bin can be merged,
and gives the served bytes exactly at each bin edge. With 8 bins per octave, interpolation serves the usable capacity to
within 0.1%. Virtual and real time use the same histograms.

Across processes, a barrier per step would let the slowest process or link stop all others. Instead a PoP process answers
each demand at once from the latest demand of every player process, some of it one step old. A player process waits for
answers only until fixed deadlines within the step. A lagging process dates reports and arrivals by the true clock, since
its step time would put an arrival outside its token's interval and cause a false violation.

One pair of runs of `herd` with `mpc`, at 100,000 viewers, gave 4,422 kbit/s on real processes and 4,446 in virtual time,
with the plant at most 28 ms behind. The stall ratios were 0.9 and 1.4 per million, a factor of 1.57, but those are only
50 and 78 stalled viewer-seconds.

## When a segment ends

The model advances in steps of 100 ms, and the estimate uses a segment's size / the time since its request. I first took
the end of the step as that time. All six comparisons with the reference implementation passed (bitrate within 3%, stalls
within a factor of 1.5), but five were low in stalls and five in bitrate, and `kickoff` passed by 1%. Rounding up adds 50 ms
to a download of about a second, so estimates were low and players too cautious. Means of five seeds, `static`, 100,000 viewers:

| Scenario | End of the step | Last byte | Reference |
|---|---|---|---|
| `herd` | 0.00063, 3581 | 0.00070, 3594 | 0.00076, 3603 |
| `silent-brownout` | 0.00168, 3318 | 0.00196, 3322 | 0.00212, 3329 |
| `provider-outage` | 0.0158, 2384 | 0.0226, 2417 | 0.0223, 2421 |
| `kickoff` | 0.00205, 2697 | 0.00371, 2715 | 0.00305, 2724 |
| `peering` | 0.00180, 3592 | 0.00185, 3604 | 0.00148, 3614 |
| `real-traces` | 0.00093, 3569 | 0.00101, 3582 | 0.00119, 3565 |

The plant now times the last byte. A few percent of estimate were worth 43% of the stalls in `provider-outage`.

## Memory under overload

In `report-flood`, two player processes peaked at 3,591 MiB. I suspected the timer wheel, but it held 3% of the heap. An overloaded
edge keeps up to a second of reports in flight, 2.5 million per process there. Each was stored three times: in its batch, in a
concatenated request and in packed form. Each partition then kept all of those batches for good. One 65 s run per row:

| Version | Peak MiB of both processes |
|---|---|
| Before | 3,591 |
| At most two spare batches per edge, none oversized | 3,965: the batches were allocated again in every burst |
| Spare batches in a `sync.Pool`, and requests packed straight from the batches | 2,377 |

The last two changes were measured only together. What remains follows the report rate and not the length of the overload.

## PoP processes

Each PoP process had consecutive regions. With 300 regions, 450 player processes and 40 PoP processes, the first would have served
about 190 player processes. One demand message for 21 PoPs is 18.6 KB and takes 263 µs to decode and apply, so ten a second from each
is half a core and 35 MB/s before any system call. Regions are now assigned round-robin. By the same calculation the busiest process
then has about 130 peers with 7 PoPs each, a quarter of that load.

## Bugs found

- The histogram ended at 16 MiB per step and treated everything beyond as one value. A test with heavy-tailed demands
  served 0.6% too little at 1.001 x capacity. The bins now cover every possible rate.
- Rates were truncated, so a factor of 0.1 turned 8,000 kbit/s into 799. They are rounded.
- In a trace file, a spreadsheet's `#N/A` was read as a comment and its line silently dropped. A comment now needs `# `.
  CR line ends, quoted numbers and keywords in another letter case were rejected, and are now read.
- The YAML decoder skips an empty list item, which shifted the line numbers of later errors.
- Overlapping surges multiply, so a short file could ask for billions of viewers. The sum is now checked.

## The ideal world against a separate implementation

The table has `steer sim FILE --policy static --viewers 100000 --seed N --out DIR`, as means of seeds 1 to 5, against a separate
implementation of the ideal world. `real-traces` here uses the 428 recorded sessions published with Oboe (SIGCOMM 2018),
which are not in this repository.

| Scenario | `stall_ratio` | Reference | `mean_bitrate_kbps` | Reference |
|---|---|---|---|---|
| `herd` | 0.00070 | 0.00076 | 3594 | 3603 |
| `silent-brownout` | 0.00196 | 0.00212 | 3322 | 3329 |
| `provider-outage` | 0.0226 | 0.0223 | 2417 | 2421 |
| `kickoff` | 0.00371 | 0.00305 | 2715 | 2724 |
| `peering` | 0.00185 | 0.00148 | 3604 | 3614 |
| `real-traces` | 0.00101 | 0.00119 | 3582 | 3565 |
