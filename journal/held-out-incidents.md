# Held-out incidents

## Problem

Every shipped incident scales a capacity, a rate or an audience, and the generator draws from the same few kinds. A controller
can pass all of them by recognizing those kinds.

## Decision

`scenarios/field/unseen` has seven other kinds. They were written apart from the controller and not described to its author. Each takes its
mechanism from a public account, of which the opening part or a summary was read. The sizes and times are assumptions.

| Scenario | What it defeats | Source |
|---|---|---|
| `error-storm` | Taking low load for spare capacity | [Fastly, 8 June 2021](https://www.fastly.com/blog/summary-of-june-8-outage) |
| `blackhole` | Judging a PoP by its typical session | [Linode, 31 May 2023](https://status.linode.com/incidents/233v9587px5d) |
| `slow-requests` | Taking delay for a lack of capacity | [Cloudflare, 20 June 2024](https://blog.cloudflare.com/cloudflare-incident-on-june-20-2024) |
| `frozen-reports` | Trusting a PoP that goes on reporting | [AWS, 7 December 2021](https://aws.amazon.com/message/12721), where monitoring failed with the network |
| `steering-loss` | Assuming that a player in trouble can ask | [A news report of Akamai's DNS outage, 22 July 2021](https://thetechportal.com/2021/07/23/bug-in-akamais-edge-dns-system-results-in-major-internet-outage-issue-now-fixed) |
| `reconnect-herd` | Counting each new session as new load | A Discord incident, as summarized in [danluu/post-mortems](https://github.com/danluu/post-mortems) |
| `origin-stall` | Moving viewers when no path is better | Amazon S3, 28 February 2017, from the same list |

## The level-based controller

`mpc` / `static` at commit dcb4263, with 8,000 viewers, 6 regions, 25 ISPs and seed 1. `mpc` broke no promise.

| Scenario | Excess stalls, ppm | Bitrate, kbit/s | QoE | Recovery, s | `static` top |
|---|---|---|---|---|---|
| `blackhole` | 1,232 / 4,060 | 3,774 / 4,093 | 2.112 / 2.169 | 16 / 29 | 7,800 |
| `error-storm` | 1,518 / 4,005 | 2,834 / 2,569 | 1.744 / 1.657 | 13 / 25 | 7,800 |
| `frozen-reports` | 2,340 / 5,927 | 3,472 / 3,259 | 1.965 / 1.862 | 19 / 30 | 6,000 |
| `origin-stall` | 13,125 / 16,068 | 3,183 / 4,019 | 1.493 / 1.755 | 13 / 27 | 7,800 |
| `reconnect-herd` | 897 / 2,839 | 3,377 / 4,089 | 1.992 / 2.212 | 18 / 24 | 7,800 |
| `slow-requests` | 4,113 / 6,983 | 3,006 / 3,025 | 1.740 / 1.747 | 28 / 58 | 6,000 |
| `steering-loss` | 8,244 / 3,952 | 3,429 / 3,858 | 1.629 / 2.111 | 157 / 28 | 7,800 |
| Geometric mean, means and sum | 2,906 / 5,324 | 3,296 / 3,559 | 1.811 / 1.930 | 264 / 221 | |

`steering-loss` shows a cost of the design, whatever the planner. A module that reaches no edge falls to the lowest rung, cannot resume after a
pause, and never leaves a dead PoP, while a player without steering fails over by itself.

## Three incidents that are no longer held out

The [field controller](field-controller.md), untuned, was below `static` in three of the seven: by 0.29 QoE in `steering-loss`, 0.09 in
`origin-stall` and 0.08 in `reconnect-herd`, with 25,000 viewers. Those are their held-out results. They were then diagnosed and guided changes,
so they moved to `scenarios/field/diagnosed`. Cells are excess stalls in ppm / QoE, with 8,000 viewers, 3 regions and seed 1.

| Scenario | `static` | Untuned | After |
|---|---|---|---|
| `steering-loss` | 3,637 / 2.11 | 14,180 / 1.58 | 300 / 2.10 |
| `origin-stall` | 15,358 / 1.78 | 12,143 / 1.72 | 11,982 / 1.78 |
| `reconnect-herd` | 2,291 / 2.24 | 974 / 2.19 | 335 / 2.22 |

- **`steering-loss`.** A module that reached no edge never left a dead PoP (9,800 ppm) and never resumed (4,400 ppm). It now does both at a
  self-run gate, which admits it, at the floor. The simulated gate also failed to renew a standard player that had stopped polling, as the real one does.
  Modules still fall to the floor when their grants end, which the cap requires.
- **`origin-stall`.** Every module moved from one failing PoP to another, which used up the headroom. The planner then cut all targets to the lowest
  rung to make more, and took 20 s to raise them. Now only probes move while every path fails, the planner makes no headroom for such a fault, and
  a session that a failing PoP serves again stays there.
- **`reconnect-herd`.** The first joiners took each PoP's `headroom_kbps` at the top rung. They now share it, which gave 122 ppm and 2.22. After later
  changes of the budget, joins of the second herd are refused for money.

Three new kinds replace them. The author of those changes wrote them, and ran them only with `static`.

| Scenario | What it defeats | Source |
|---|---|---|
| `transit-loss` | Judging a link by its provider | [Cloudflare, 17 and 20 June 2016](https://blog.cloudflare.com/a-post-mortem-on-this-mornings-incident) |
| `restart-cascade` | Trusting a PoP that has just recovered | AT&T, 1990, as summarized in [danluu/post-mortems](https://github.com/danluu/post-mortems) |
| `site-power-loss` | Assuming that providers fail independently | AWS Sydney, from the same list |
