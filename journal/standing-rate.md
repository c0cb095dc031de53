# Seats without the ledger

## The problem

Only the ledger frees a seat, so each joiner of an outage needs a new one. With sessions of 10 minutes and the ledger away for 10, the spare seats lasted 5 minutes, and 12% of the joins were refused
although the audience was constant. The rest of the cap was escrowed as credit, which ends after 340 s, and so could not pay for a floor, which has no end.

## Options

A model-run analysis built four options on 5a9f0395, and ran each with seed 1.

| Option | Refused in that outage | Refused in `fifty-shards-cut-off` | Cost |
|---|---|---|---|
| None | 12.3% | 45% | |
| All spare seats before any credit | 12.3% | 3.1% | 9% of the bitrate in restarts |
| That, and 70% of the free rate as seats for 30 min | 0 | 0 | 513 kbit/s, not 2,126, in an outage at a window's end |
| That order, and idle money as such seats in a late tier | 0.07% | 3.8% | 6.9% refused across a window's end |
| That order, and a standing rate in each slice, which can become seats | 0 | 0 | An unreachable shard keeps its money for 31 min |

## The decision

The last option, without the new order, which it did not need.

- A slice's last step has no end, and an account lasts 30 min. The ledger already reserves schedule plus seat limit in every window.
- After 5 s without the ledger, a shard sells as seats the credit that is unsold at all later times. No sale lets credit plus seats exceed schedule plus seat limit. The oracle checks that for each reply.
- When the account ends, its seats and its standing rate become silent floors, since joiners may have taken them. Without that, the analysis saw 277 viewers admitted where 274 fit.
- The standing rate is what another doubling and 30 min of departures need, up to 80% of the free rate. The analysis always gave it that 80%, so a dead shard with a small audience held most of the cap.

## Results

`steer sim` with field conditions. The first column is seed 1 at 76bc04d9. The second is seeds 1 to 5 with the standing rate and [the new charges](bugs/issued-money-forgotten.md), unless it names one. No bill passed the cap.

| Event | Before | After |
|---|---|---|
| Sessions of 10 min, and the ledger away for 10 min: refused joins; stalls | 12.3%; 28,939 ppm | none; 46 to 65 ppm |
| The same across a window's end, seed 1 | not run | none; 64 ppm |
| `fifty-shards-cut-off`: refused joins; stalls | 1.1%; 390 ppm | none; 53 to 61 ppm |
| Its worst 10 s, seed 1 | 1,178 kbit/s | 1,081 kbit/s |
| Sessions of 3 min behind meters that are 15 min late: refused joins | none | none to 0.2% |
| `match.yaml`, seed 1: stalls; the second hour's spend | 821 ppm; 93.0% | 833 ppm; 92.5% |
| One of two shards is dead for a window's last 25 min, seed 1: refused joins; spend | none; 96.5% | 0.03%; 96.1% |

## What failed

- Converting an expired account in a new leader's first round. After a stop of the whole cluster the shards ask a few seconds later, and 54% of the next event's joins were refused. The ledger now waits 15 s.
- A smaller final reserve for the spare seats, since the standing rate now covers a cut at a window's end. It gained 0.2% of a window of 4 minutes, but a brownout then refused joiners. Reverted.

## Limits

- After 340 s the ceilings fall toward the lowest rung, as before.
- A restore ends the standing rate of a replaced account with its credit. Seats that an edge bought from it then count only once their joiners arrive.
