# Overrides, the freeze and the steering modes

## Problem

An operator must be able to overrule the planner during an event without breaking a promise, and at least one control must
work when the ledger has no quorum. The controls must also outlast a restart of the node that enforces them.

## Overrides

Overrides, the cap, the mode and the deployment are one versioned value in the ledger's log. A version is complete in itself, and
the state machine accepts it only if it follows the current one. All other validation runs in the proposer, so two releases
cannot disagree about a committed entry. Deltas were not built: a node that polls one version needs no catch-up path.

An override is a filter, not a command. The planner, the dispatcher and the edge each ask whether a PoP is allowed, so a drain is made
of ordinary moves that spend tokens and money. A drain of 306,913 viewers was 99% done after 18.2 s, at a stall ratio of 0.0000008.

The cost is that a pin to full PoPs is slow. In a world of 4,000 viewers, 320 pinned to a provider at 90% load took about 125 s to
arrive, because they compete with joiners for headroom. The planner does not evict others to make room for a pin. That is left as it is.

## The freeze

| Option | Outcome |
|---|---|
| A settings version | Needs a quorum. Rejected. |
| Edges stop applying batches | They would look cut off, and send their players to siblings. Rejected on paper. |
| Edges keep executing the leases that they had | Raises ceilings on telemetry older than 15 s, and keeps a bad plan in force. Rejected on paper. |
| Edges use the default lease, count as stale and move nobody | Chosen. It reuses the freshness guard, so it adds no new way to spend. |

The order is a last-writer-wins register. The receiving node stamps it, so the operator's clock does not matter. Edges store it, and
pass it to their siblings; ledgers pass it to edges. A ledger takes none from an edge.

A frozen ceiling can only fall. A viewer whom the allowance throttles during a freeze stays low until it ends.

## Shadow mode

| Option | Outcome |
|---|---|
| No directive for any unsteered session | A switch from active to shadow would let held ceilings expire to the lowest rung, or, if they were lifted, break the cap with one command. |
| Every unsteered session gets the top ceiling through the allowance | All promises hold, but an edge outage would step down viewers of a service that only wanted to watch. |
| Split by history | Chosen. A session that brought its own path and holds no ceiling is never touched. Any other stays within the guards. |

## Stored settings

A node first started from its deployment file, and learned of later versions from the ledger. With the ledger down, a restarted edge would
have forgotten a drain or shadow mode, and a restarted controller would have wanted its old Raft members back. Each node now stores the
newest version. The price is that after a restore of the ledger those copies can be ahead of it; a finding says so.

## Bugs found

- **A pin waited 65 s.** The rule against reversals also barred the path that a pin made the only allowed one. In a simulation, 82 of 750
  pinned viewers stayed elsewhere from about 15 s to 60 s after the pin. Found by the test on real processes, whose pin followed a drain.
- **A dry run counted the previous change.** Run just after a drain, `limit --dry-run` claimed to move 1,317 viewers, because the edges
  compared the draft with their own, older version. The request now carries both versions.
- **The lowest possible cap was $67.07, and $31.53 about 20 s later.** Until edges acknowledge a new version, the ledger counts their
  whole allowance as fixed. The figure is now taken before the commit, and after a wait if another change is under 3 s old.
- **The checker judged every window by the initial cap**, so it could not see a lowered one broken. It now reads the caps from the ledger's log.
- **Applying the file would have undone `steer cap`**, for example while replacing a node. Found on paper. Each version now remembers the cap
  and mode of the last file, and only an edit of those changes them.

## Consecutive statuses can go back in time

The test of a controller's replacement once timed out. `steer status` asks whichever ledger answers first, and each refreshes its view once a second. So
a view that showed the dead controller was followed by an older one with three ready controllers, and the test killed a second of the three.
That happened in 2 of 72 repetitions on two shared cores. The test now waits for a view that lists the replacement. The documented procedure waits for the new
node's own `/readyz`, and is not affected.
