# Restoring the ledger

## The problem

A restored ledger believed its log, which lacked the allowances granted since the backup. With a backup from before the audience came, and a loss
8 minutes into a 20 minute window, the simulated bill was 1.215 of the cap. The ledger also halted for 391 s to let the lost allowances end, reused the
version numbers of lost settings, and dialled the addresses in the backup.

## The money

1. **Count the whole cap as spent.** Safe, but nobody joins until the next window. It remains the last resort.
2. **Use the counters' increase since the backup.** It spans every window since then. In our test it gave 1.41 caps for a true 0.42.
3. **Ask the edges for their allowances and charges.** Charges are totals of one process, and omit what its predecessor promised. Not built.
4. **Receipts.** Each allowance carries the edge's account and the spend so far, as bytes that the edge only echoes. Built. The halt need not wait,
   and the edge knows nothing of the ledger's accounting.
5. **Counters from the window's start**, kept by the pop-agents. Built. Receipts count all that was allowed during the outage as spent, and are
   incomplete once an edge restarts.

`TestHazard32RestoreSpendsNoMoneyTwice`, when this was built: 400 viewers, a binding cap, a 10 minute window, a loss at minute 4, a restore 20 s later, one seed.

| What survives | Halt | Bill over cap |
|---|---|---|
| Receipts and counters | 4 s | 0.985 |
| Receipts only | 4 s | 0.960 |
| Counters only: every node restarted | 19 s | 0.986 |
| Neither: every disk lost | 19 s | 0.452 |

Since grants have a second step of 130 s, the halt in the last two rows lasts that long. Waiting only until other edges had adopted the sessions
was unsound: the lost account goes on paying for an adopted grant.

The bitrate during the outage depends on the allowances that the edges already hold. With an hourly window it fell by 1%. With 6 minutes of a binding window left, less
money is free for that reserve, and it fell by 12% when the controllers were lost too.

The counters were at first only in memory, so a restart of every node gave the last row. Pop-agents now store them, once per window.

The first version billed 1.224 of the cap in that case. The resume replaced the replicated state, but the leader kept the meter that it had built from the
backup. The cases with receipts had passed all the same.

In the last row no design does better: the lost ledger may have spent anything up to the cap, and nothing remains that tells how much. For the same
reason a resume is refused while an edge is unreachable, since the floor of its allowance never ends.

## The settings

Adopting the newest version that any node holds would lose less, but that version could be foreign or damaged, and it names the dead machines. So the
backup's settings win. Asking the nodes for their highest version number does not work either: until they have the new addresses, they cannot
answer. The restored version therefore takes the Unix time as its number, and the leader sends it to unreachable nodes without a handshake. The cost is
ten-digit version numbers and override identifiers.

A rollback of all disks has no such step. There, each status names a digest of its settings, and the leader issues its own again above any version that it lacks.

## An edge has restarted, and a meter has a gap

That counted the whole cap as spent, and a commercial CDN's meter always has a gap.

| Option | Result |
|---|---|
| Edges store their receipts | A sync each second, and an edge that returns with an old disk would present an old receipt as its last. Not built. |
| A stopping edge leaves its receipt with a peer | It misses a crash, and a successor's allowances. Not built. |
| Count a gap at twice the PoP's capacity | Built. The ledger never bills a reading above that either. |

The same rate extends the newest surviving receipt to the present. With an hourly window, a loss at 120 s and one of two edges restarted, the books then showed 0.098 of the cap
for a bill of 0.083 beside a silent PoP, and 0.075 for 0.042 on commercial CDNs. The bitrate after the resume was 0.99 of the earlier one.

## Late in a window

A loss of ledgers and controllers for 20 s, in a binding window of 600 s, lowered the worst 10 s of bitrate by 6% with 360 s left, 35% with 120 s and 49% with 40 s.
A restart with intact disks gave the same lowest figures. So the cause is the allowance that the edges hold at the loss, and not the restore.

The window's remaining money can back either the current ceilings through a ledger's outage, or the grants' second step through the edges' outage. Giving the first priority
cut the 35% to 3%, but the loss of all edges across a window's end then left 0.14 of the bitrate instead of 0.56. With 40 s left it still gave 44%. We kept the order.
