# Operator trial

## Problem

The manual and the commands were written by those who knew the code. This model-run trial used only the README, `docs/`, the API
description and `--help`, at commit 7e77b4f. No person took part. Times are wall-clock times of the commands, on a 32-core machine with a
load average near 60. They leave out the time that a person needs to read and type.

## Tasks

| Task | Time | Result |
|---|---|---|
| `go install`, with a warm module cache | 13 s | Works from another directory |
| `steer up`, then Ctrl-C | 5.5 s to exit | None of 19 child processes remained |
| A new deployment file with 9 nodes | 22 s from the start of the nodes to an admitted session | Valid at the first attempt |
| 21 mistakes in that file | | Each error had a line; 5 named Go types |
| Drain of a provider, after a dry run | 12 s for 3 viewers | |
| Halve the next cap, explain a decision, export spend, back up | under 1 s each | |
| Replace a controller | 2 s | |
| Rotate a key, a token and the authority | 7 s each, with waits for the reload | No PoP report was rejected |
| Restore all controllers, and resume | 7 s | |

## An unannounced incident

`steer generate --seed 4177` ran at 20,000 viewers and 312 PoPs. The file was read after the diagnosis.

| Event in the file | Finding | Delay |
|---|---|---|
| 4:12, all of alpha is down | `pop_silent`, and a false `peering` | 4 s; diagnosed after 17 s |
| 4:59, 69% of r01's telemetry is lost | none | missed |
| 5:25, delta's PoPs in r03 fall silently to 29% | `pop_underdelivers`, down to 30% | 8 s |
| 5:34, delta-r03-1 reports a fall to 47% | `pop_capacity_lost`, down to 47% | 14 s |

## Changes

| Observation | Change |
|---|---|
| An idle deployment showed $0.18 as spent. The note on unconfirmed spend vanished at the first meter reading, when the estimate became final. | Final estimates count as unconfirmed. The status says why, and the dashboard shows the amount. |
| A provider's outage also raised `peering` for it. | That finding is withheld where the provider has a silent PoP. Withholding it for the whole region would hide other providers' faults. |
| "and 44 more" did not say that the whole provider was down. | The finding says "48 of 48". |
| 48 rows pushed the findings off the screen, each with its last load and headroom. | Tables have 10 rows without `--all`, and a silent PoP has no figures. |
| A resolved finding kept its last figure: 75% for a PoP that had been at 30%. | It keeps the worst. |
| A PoP report with `at_ms` in seconds got no rejection, and was ignored. | It is rejected. |
| ``cannot construct !!str `telco` into []string`` | `isps: expected a list, found "telco"`. An unknown field lists the valid ones. |
| The dry run of an impossible cap said both that no viewer and that every viewer loses bitrate. | It prints only the warning. |
| `steer settings check FILE` was refused. | It is accepted. |
| A missing deployment file, secrets directory or reason, and a provider given as a PoP, did not name the remedy. Nor did `steer rotate` name its next step. | They do. |
| The container steps had no bootstrap, and the systemd steps never created `/etc/steer`. Nothing showed how to poll as a player. A removed controller was said to appear in the status. | The pages are corrected. |

## Later changes

| Observation | Options | Change |
|---|---|---|
| A partial loss of telemetry raised no finding. | The share of reports without a measurement would be 67% in health for a player that measures once per 6 s segment. A drop from the recent peak is noisy in small regions, and blind after a ledger's restart. Both rejected on paper. | A session counts once it has missed more reports in a row than one segment explains; 5% of a region raise `telemetry_lost`. On real processes, a loss of 69% was found within 5 s, and showed as 48%. |
| One `pop` token could report for any PoP. | A token per PoP multiplies files and rotations, and separates no further parties. Removing the unscoped tokens would break collectors that the service runs itself. | A token per provider, for reports, the gate and CDN logs. |
| A deployment without `standby_pops` got no warning. | A default standby would get no reports, since each PoP must be told to send them, and would only hide the gap. | `steer init` and `steer settings check` warn. The status also names PoPs whose standby hears nothing. |
| A freeze was not audited. | Recording only the newest order loses a freeze that is lifted before the quorum returns. | Nodes keep the last eight orders, and the ledger's leader records any that a status shows. An order that arrived by gossip and then directly got two timestamps; it now keeps one. |
| A first start spoke of a "predecessor", and a malformed time got Go's layout string. | | Both messages are rewritten. |
| Every joiner counted as waiting until its second report. | | It counts on the path that it was given. |
| A key in `secrets/` of the checkout would have entered the image's build cache. | | `.dockerignore` and `.gitignore` list it. |

`steer sim` took 38 s for only 3,000 viewers on 2 cores in the trial.

## Containers and systemd

No Docker engine or running systemd was available. The Dockerfile's `go mod download`, `go build` and `install` commands were run by hand.
The static binary then ran all 12 nodes of a new deployment as user 65532, with an environment of only the unit's four variables, and with the
unit's directories under a prefix. With no viewers, each node exited with status 0 within 0.13 s of SIGTERM, and was ready 1.1 to 3.2 s later,
including the 1 s of `RestartSec`. `systemd-analyze verify` accepts the unit. Its sandbox options, and the base image, were not exercised.
