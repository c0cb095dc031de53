# A manifest was not reserved on the PoPs to which its player fails over

**Found by** an independent model-run tester, on real processes.

**Symptom.** With two standard providers without gates, at $0.002 and $0.005 per GB, a failure of the cheaper one billed 140% of the cap, and 125% with `reserve_worst_case`.
A halved cap stopped being pending on the floors of gated viewers, and a failure of their provider then billed 106 to 118%.

**Cause.** A manifest was sized and reserved at the price of the join's PoP, and behind a gate only its floor was reserved. Only floors had the fallback's price.

**Fix.** The edge sizes a manifest, and takes its seat, at the price of the region's costliest standard PoP without a gate. The ledger estimates what all manifests would add there (`internal/ledger/failover.go`).
No seat may take that money, it shortens later manifests, and it keeps a lowered cap pending. It is no part of the committed spend: credit may use it, since that expires after a failover.
With `reserve_worst_case`, it is part of each floor.

**Result.** The tester's first two cases bill 60% and 37%. In the ledger's test, eight cases that billed 157 to 355% hold the cap.

**Cost.** `steer sim`, seed 1 unless stated:

| Scenario | Refused joins | Stalls, ppm | kbit/s | Highest bill |
|---|---|---|---|---|
| `match.yaml`, equal prices | 0, 0 | 935, 944 | 3,650, 3,639 | 93.5%, 91.7% |
| The same with 1,500 viewers, and one standard provider at twice the price | 1.46%, 0.78% | 743, 290 | 2,954, 2,205 | 94.9%, 68.2% |
| `match-one-gate.yaml`, 1,500 viewers | 0, 0.15% | 406, 445 | 3,402, 3,515 | 83.8%, 87.7% |
| The same, seed 2 | 0, 0 | 623, 667 | 3,441, 3,543 | 82.1%, 85.8% |

Each cell has the figures before and after, between which other fixes landed too. Where the whole audience starts at once beside an ungated provider (`TestOneUngatedProviderCostsStockPlayersLittleBitrate`), standard players fall from over 70% of the modules' bitrate to 57%, or 3,084 kbit/s. That test now requires 3,000, and keeps the 70% as the expected failure `ungated_fallback_shortens_manifests`.

**Attempts.** The reserve was first added to the whole audience. After a gated provider had recovered, its players then counted in it, and as a pause of manifests: `match-one-gate.yaml` refused 3.4% of the joins. The two reserves now overlap.
Without the rule for bursts behind gates, the first joiners' manifests took the money: `TestNoJoinIsRefusedForTheCostOfAnUngatedFallback` refused all later ones, and a failover billed 114%.

**What remains.** A manifest cannot be recalled, so the third case still bills 108%, now with the cap pending (`cap_cut_below_gated_manifests`). Holding all gated viewers at the lowest rung meanwhile would save only the time before the failure.
A member of shared playlists counts at its group's rung, although a fallback without them lets it play the top of its manifest. That follows from the code, and was not run.

**Tests.** `internal/ledger/failover_test.go`, `TestWorstCaseReservesAManifestOnTheCostliestFallback`, `TestSeatsBelowAManifestAdmitOnlyAJoinerThatCannotLeaveTheGates`.
