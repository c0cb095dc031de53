# A restore forgot the paused players of restarted edges

Found by a model-run review of the budget; its twin by the developer while fixing it. Figures are from the ledger's model.

**Symptom.** The ledger was rolled back and both edges restarted. Paused players without a gate then billed 120% of the cap when they resumed. Paused players behind gates
billed 119%, if a larger audience had joined during their pause.

**Cause.** The resume reserved 45% of the cap less the running floors. Manifests can take more than that, and later joiners can by themselves.

**Fix.** Each allowance carries the sums of all edges' manifest floors and idle floors, and each edge stores them in `floor-bound.pb`. The resume reserves what of those is not running.
If a PoP has no gate and no edge has the file, it reserves the whole cap. The runs now bill 74% and 92%.

**Failed attempts.** Each passed the new tests, and left the viewers of `TestRestoreAfterAnEdgeRestartAndAMeterGapKeepsTheRestOfTheCap` at the lowest rung.

| Reservation | Bitrate after the restore of a ledger and the restart of one edge |
|---|---|
| The whole cap wherever a PoP has no gate | 16% of the earlier one, for the URL lifetime |
| 45% of the cap beside the running floors, plus the stored manifests | 18% |
| The stored sums, as now | 101% |

**Cost.** A new file, and new fields in allowances and requests. After the loss of every edge's disk, joiners wait for the URL lifetime, 24 h by default. Seed 2425 shows that, as the expected failure `restore_without_edge_disks`. The file is written after the allowance is
accepted, so a kill can lose one round's growth.

**A regression.** An independent model-run test of the operator's tools started an edge that had been stopped since a larger audience. Its file outranked the current one,
and 0 of 12 joiners played after the resume. Each bound now has the minute of its round, and the newest supersedes those of edges without a receipt. That costs each edge one write
per minute. Using only the bounds of edges with a receipt was rejected: such an edge may have been cut off while the audience grew. A rolled-back ledger that funds a restarted edge
before it halts also issues a newest bound, which then supersedes those of the other restarted edges.

**What stays.** An old copy of the file looks like the newest one of a smaller audience. If every edge has such a copy, nothing else records the paused players, and only the first
attempt would be safe: `paused_manifests_after_restore`.

**A narrower attempt** reserved the whole cap only if no edge has a receipt. The expected failure then passed. But that is also the state after every stop of the whole cluster.
`TestRestoreAfterAGracefulStopOfAllEdgesAdmitsJoiners` had 50 viewers where it needs 150, and `TestRestoreKeepsTheFloorsOfARestartedEdgesPausedPlayers` spent 24% of the cap where it needs 70%.
The reservation lasts for the URL lifetime, so it was not kept. The file's time does not help: copies from time T equal the disks of a cluster that stopped at T, so one rule must answer both.

**Tests.** `TestRestoreKeepsTheManifestFloorsOfARestartedEdge`, `TestRestoreKeepsTheFloorsOfPausedPlayersBesideALaterAudience`, `TestResumeIgnoresOnlyASupersededFloorBound`.
