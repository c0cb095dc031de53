# The manual

## Problem

The manual of 977fe45 was a compressed specification: about 28,000 words, with no tutorial and no glossary. Then nearly every mechanism was rewritten, each with its
own page, and the pages that span mechanisms fell behind. A model that had not written the code read the manual first and the code second, and tried three tasks.

| Task | What misled it | Change |
|---|---|---|
| Explain the budget promise | `guarantees.md` said that players repay failed requests, and that one process runs under an edge's name. Neither was still assumed. `encoding`, on which the promise rests, was missing from the configuration page. The package comments of the ledger and the spend limiter were right, and enough. | The promise is stated as three nested limits. |
| Find each promise's code | No page named any. Two files are called `guard.go`, and neither checks fencing. `checkPromise` alone suggests that the ledger limits bytes. | One function per promise, with those that it relies on |
| Add a planner input | The last segment's size has three names on its way, and the first is also an unrelated name in the gate. Nothing said that `buildRecord` must date a new input. | A table of files in `report-path.md` |

## Decisions

- **The tutorial uses `steer up --demo`.** The alternative was to set up the example deployment, nginx, the gate and a packager by hand, which is the integration
  page again. The demo printed no way to reach its cluster, so it now prints the same `export` line as `steer up`.
- **The pages stay in one directory.** The README groups them by task. Subdirectories would have broken every reference in the code and the deployment files.
  The runbook left `operations.md`, the internals of replication left `storage.md`, and the physics left `scenarios.md`.
- **A test checks the manual**: links, headings, source paths, functions that are named with their file, test names, commands and flags. It cannot check
  a sentence. Those were checked by reading the code and running the commands.
- **One upgrade procedure.** The changelog had about thirty sections. It gave a rolling order of roles, although the budget's messages had changed incompatibly, and
  eleven sections described changes that 977fe45 already had. The new procedure stops all nodes once. Its steps for the nodes were run from 977fe45's binary on the example
  deployment: the cap and the metered spend carried over.

## Figures that left the manual

These single runs date from 977fe45 or earlier, before the present policy and budget.

Measured on a 32-core AMD EPYC machine that was running other jobs.

| Figure | Value | Method |
|---|---|---|
| Drain of a PoP with 307,000 viewers | 99% gone in 18 s, stall ratio 0.0000008, no promise broken | `go test ./internal/runtime/node -run - -bench LargeDrain`, virtual time |
| From `steer freeze` until the status shows no move | 2.1 s | `go test -tags extended ./internal/admin -run UnderLoad -v`, 20,000 viewers |
| `steer status` and `steer explain` | 0.11 s and 0.07 s | `time`, during `steer up` at 100,000 viewers, 8,000 cohorts and 140 PoPs |
| Look-up of a decision in a day of audit log | 38 ms; 119 ms if it is a day old | `go test ./internal/admin/explain -run - -bench ReadDay` |
| Stall ratio with a rolling restart of every node, over that without, behind a load balancer | 0.92 ± 0.14 during an incident, and 1.26 ± 0.22 with none (standard errors). A run has about one stalled viewer-second, so neither figure resolves 10%. Without a load balancer, a restart adds about 36 viewer-seconds. | The first 200 pairs of seeds of [`TestRollingRestartAdds…OverManySeeds`](../docs/testing.md), with 200,000 viewers in virtual time |
| Dashboard load at 8,000 cohorts and 140 PoPs | 0.17 s and 0.24 s in two runs | `go test -tags browser ./internal/admin -run Dashboard -v` |

## Halving the manual

The manual had grown to 47,600 words. A model that played a new operator needed 15 pages and 26,000 words to reach a steered stream on an ordinary CDN, and found no single sequence of commands.

| Option | Result |
|---|---|
| Tighter sentences | Not used. Each change had already had to shorten its page, and many sentences were hard to read. |
| A quick start by hand, which the first decision above had rejected | About 620 words. Running it literally found a panic of `steer init` on the output of `steer channel`, a cache directory that Debian's nginx cannot create, and a redirect that browsers could not follow. |
| Internals in package comments | Most of the gain. The text moved nearly verbatim, so the repository did not shrink by it. The manual's test does not check those comments. |
| Accounts of past runs in the journal, and pointers to `--help` and OpenAPI | The rest, with facts that stood on several pages. |
| Generating the reference from the structs | Not built: a page needs the reasons and limits, which the structs' comments lack. A test instead requires that a page names every key of the deployment and scenario files. |

That left 26,400 words, of which the goal was 25,000. About 13,000 words had moved to package comments and the journal.

A second pass reached 24,900. The WebSocket protocol moved to `api/`, and the testbed's method to that tool, about 580 words together. The rest were facts that stood twice, one example of output, and shorter sentences.
