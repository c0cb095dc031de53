# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. A file describes the code of its time.
The [manual](../README.md#documentation) describes the present. [bugs/](bugs/) has one file for each bug, named after its symptom.

## Budget

- [Expiring credit](expiring-credit.md)
- [What counts as committed](committed-spend.md)
- [Sessions that stop reporting](silent-sessions.md)
- [Restores and rises of the costs under expiring credit](restore-with-credit.md)
- [Review of the tests after the change to credit](credit-test-review.md)
- [Review of the tests after the work on stalls and generations](test-review-stalls-and-generations.md)
- [Review of the tests and known issues after the last fixes](test-review-last-fixes.md)
- [Review of the tests after the fixes of the bill and the stored data](test-review-bill-and-stored-data.md)
- [Review of the tests after the fixes of lockouts and wrong answers](test-review-lockouts-and-wrong-answers.md)
- [The tops of manifests](manifest-tops.md)
- [Unseen load, and surges without a gate](unseen-load.md)
- [The price of a floor](floor-price.md)
- [Outages of the ledger](ledger-outage.md)
- [Pacing](pacing.md)
- [Judging meter readings](meter-plausibility.md)
- [Late logs as spend](cdn-logs.md)
- [Routing log lines to one edge](log-routing.md)
- [Log samples at a window's start](log-samples-at-a-window-start.md)
- [A log line's identity](log-identity.md)
- [A PoP's spend from its counter, its logs and its estimates](pop-spend.md)
- [Seats without the ledger](standing-rate.md)
- [The money of ceiling groups](group-money.md)
- [The money of paused manifests](paused-manifests.md)

## The deleted budget design

These describe the allowances, per-edge accounts and floor reservations that expiring credit has replaced, as do the files in `bugs/` that name those. Grants and token buckets remain.

- [Budget escrow](budget-escrow.md)
- [Token buckets and grants that outlive their edge](budget-grants.md)
- [Gaps in the budget promise](budget-gaps.md)
- [Money that dead edges strand](budget-stranded.md)
- [The money that a window leaves unspent](final-reserve.md)
- [What the meter's fixes cost](meter-costs.md)
- [Players without the module on a CDN without a gate](ungated.md)

## Control

- [The predictive controller](predictive-controller.md)
- [The controller for the field world](field-controller.md)
- [Rival policies and tuning](baseline-policies.md)
- [Where the controller's bitrate goes](bitrate-and-placement.md)
- [The causes of the remaining stalls](stall-causes.md)
- [Cutting the stalls of stock players](stall-reduction.md)
- [How long a dead PoP stays banned](bans.md)
- [The upper bound on QoE](qoe-bound.md)
- [The gap to the bound](qoe-gap.md)
- [What the guards cost](guard-costs.md)
- [Held-out incidents](held-out-incidents.md)

## Headroom

- [Headroom escrow](headroom-escrow.md)
- [Who owns a declared headroom](declared-headroom.md)
- [The loss of a site during a provider's outage](site-in-outage.md)
- [When a gate's arrival counts](arrival-time.md)

## Time

- [Fencing and time](fencing.md)
- [When a node adopts its system clock](clock-vote.md)
- [Dating reports](report-dating.md)

## Replication and storage

- [Replica recovery](replica-recovery.md)
- [A leader's death](leader-failover.md)
- [A leader that reaches too few clients](leader-isolation.md)
- [Syncs outside the core](background-syncs.md)
- [Placement of shards and aggregators](placement.md)
- [The audit log](audit-log.md)
- [Whose data is this?](store-identity.md)
- [Witnesses, histories and generations](generations.md)
- [Restoring the ledger](restore.md); its money is that of the deleted budget design

## Edges and transport

- [One edge core, with pushes](edge-core.md)
- [Edges without names](pools.md)
- [The edge's session table](session-table.md)
- [One connection for each player](connections.md)
- [Fewer messages from steady players](fewer-messages.md)
- [A full edge](full-edge.md)
- [Where a reconnection's time goes](reconnection.md)
- [An edge's wake-ups](edge-wakeups.md)
- [Review of the tests after the changes to connections and report intervals](test-review-connections-and-intervals.md)
- [The player API](player-api.md)
- [The transport and the real-time host](transport.md)
- [Overload](overload.md)
- [What the fixes cost on the hot paths](hot-path-costs.md)

## Players, gates and CDNs

- [The browser module and the testbed](player-module.md)
- [Each fix of the module on each player](player-matrix.md)
- [A progress timeout for players without the module](stock-player-timeouts.md)
- [What was tried for the open issues of players and gates](open-player-issues.md)
- [The gate](gate.md)
- [Which gate gets a grant](gate-subscriptions.md)
- [Channels](channels.md)
- [Accepting what packagers write](packager-input.md)
- [URL signing](url-signing.md)
- [Shared playlists](shared-playlists.md)
- [Rendering shared playlists with a DVR window](playlist-rendering.md)
- [Reading and identifying log lines](log-lines.md)
- [Checking a provider's set-up](check-provider.md)
- [Starting viewers while no edge answers](backend-fallback.md)

## Operation

- [Overrides, the freeze and the steering modes](operator-controls.md)
- [Changes that do not undo each other](concurrent-changes.md)
- [A drain that stopped half-way](bugs/drain-stops-half-way.md)
- [Status, findings and explain](status-and-explain.md)
- [Which evidence may name a cause](diagnosis-evidence.md)
- [Incidents and the timeline](incidents.md)
- [Confidence intervals for a canary](canary-intervals.md)
- [The record of an event](export.md)
- [Contracts](contracts.md)
- [What a rolling restart costs](rolling-restart.md)
- [The loss of a site](site-loss.md)

## Simulation and tests

- [The plant](plant.md)
- [The field world](field-world.md)
- [CPU time in the simulator](cpu-time.md)
- [Fault simulation](fault-simulation.md)
- [The baseline](baseline.md)
- [Runs on real processes and machines](real-process-runs.md)
- [The credit budget on real processes](credit-on-real-processes.md)
- [Runs on real machines](real-machines.md)
- [The load generator of direct viewers](load-generator.md)
- [Where the time goes at full size](time-table.md)
- [Independent check](independent-check.md)
- [Operator trial](operator-trial.md)
- [The status fixes in a browser](dashboard-trial.md)
- [The dashboard's wrong figures, one by one](dashboard-items.md)
- [The manual](manual.md)
