# Review of the tests after the fixes of the bill and the stored data

A model-run review, which wrote none of the changes, read every change of an existing test, fixture, oracle, simulator file, CI step and promise from 76bc04d9 to bf40ee23.
It looked at a sample of the new tests for checks that cannot fail, and found none. It ran single tests and the trials below, but not CI, and no test on real processes.

## Weaker

| Change | What is no longer checked or promised | Justified | What would restore it |
|---|---|---|---|
| The oracle keeps its horizon of 512 s, although a slice now lasts 31 min | The horizon used to cover every slice. `checkCommitments` and `checkLiability` now miss most of the standing rate in an hourly window (trial 1). | No | Count each slice up to the end of both windows, and compare the liability beyond the horizon. |
| The oracle and `TestNothingIsSoldTwiceAcrossLeadersAndSlices` let seats exceed their limit by the unsold credit, after 5 s without the ledger | The seat limit alone. A limit on seats plus credit replaces it, but the oracle forgets the converted seats at the next acknowledged slice (trial 2). No planted bug covers the conversion. | The new limit is. The gap is not. | A test of the first slice after an outage, and trial 4 as a planted bug. |
| Promise: without the ledger, a failover may take the lowest rung on a costlier standard PoP | That no playing session's cost rises. The original requirement is that such a shard "keeps or lowers cost". | As a [trade-off](bugs/failover-without-ledger-refused.md): committed spend does not rise, and viewers stalled on a dead PoP. It now holds for committed cost only. | Refuse that move, which brings the stalls back. |
| Promise: an unreachable shard keeps its money for 31 min. The oracle's liveness check allows the same. | That the money returns after about 7 min. The allowance comes from the product's own `SliceLifetime`. | Yes, as a recorded [cost of a fix](standing-rate.md). 300 seeds also pass with the old allowance, which differs little in their short windows. | A test with a literal limit of 31 min, in an hourly window. |
| The channels test declares `expected_viewers` (already in 76bc04d9) | On real processes, that an undeclared audience is admitted. The workload changed after a failure that was the product's. | Not as a fix. The bug is now open, as the expected failure `early_manifests_refuse_joiners`. | Fix that bug, and drop the declaration. |
| The demo's page makes dash.js wait for 2 s of buffer, in every test that uses it | That dash.js starts without a stall under its default setting. No assertion changed. | Yes: the [stall](bugs/dashjs-starts-without-buffer.md) did not involve steer. But docs/players.md does not name the setting. | Set it only in the test that failed, or document it. |
| `TestHazard07ExpiredSessionsFreeNoSeatWithoutTheLedger` and `TestRestartsOldDisksAndDuplicatesReuseNoSeat` have a slice without credit | Their exact counts of seats, beside unsold credit. The counts are unchanged. | Yes: that credit may now become seats. | A second case with credit, limited by the sum. |
| The known issue `full-restart-lowers-ceilings` also names pools, and ten expected failures are new | Nothing that a test asserted before. `passive_stream_behind_late_meter` bills 1.40 of the cap, and would accept 2.99. | As records of open bugs, but not that range. | An upper limit on that bill, and the fixes. |

## As strict

| Change | Reason |
|---|---|
| `.ci/run` and `.ci/steps.sh` | Every step and every tagged test of 76bc04d9 is still selected. A failed step, a failed background job, a killed job and a pattern without a match each gave exit status 1 in a trial of `steps.sh`. Tests now have cores of their own, so they meet less accidental starvation. `internal/lab/loadtest` is now selected by name, so a new tagged test there needs a line. |
| `.ci/browser` | The linter and the unit tests of `web/` have moved to the stage `lint`. |
| `askGate` sends `Steer-Hold`, and dates an arrival before it reads the body | `pop.conf` sends that header, and the gate counts an arrival until the connection closes. The check and its limit are unchanged. It is [not established](bugs/late-timestamp-exceeds-headroom.md) that CI's 101 of 100 had this cause, although the README and the guarantees no longer mention it. |
| `few_seats_without_shards` and `half_time_unspent_money` run in virtual time | The first has a stricter target, and the second the same. The real-time tests still require a join in the outage, and a bill of 0.5 to 1 of the cap. |
| The channels test stops the busier CDN | The limits are the same, and at least as many viewers must escape. |
| Five planted bugs and the edit `neverUnconfirm` follow the code | Each removes the same guard, and applies. `neverUnconfirm` did not from 142a5100 until bffb063f, and seed 10 finds it. This review did not run the other five. |
| The simulator's `MayServe` | The real edge waits for the same condition. |
| `TestWindowOfARestoreSpendsItsCap` is deleted | `TestReadingsAfterARestoreReplaceItsEstimate` has its workload, and asserts its target of 0.85 to 1. It gives 0.91. |
| The replay digests skip the lines of ceiling groups | The older fixtures must have no such line. |
| The playlists' fixture has no socket | Its assertions are unchanged. |
| `LacksGroup` is exempt from the relay's round trip | Like `GroupKbps`, it is the edge's own. |
| Idle connections of the test's players close after 6 s; checks log their limits; injected credit has the new field `SliceUntilMs`; tests of invoices, `explain`, signatures and generated nginx files follow new interfaces | No limit changed. |

## Stricter

| Change | Reason |
|---|---|
| `require.ExpectedFailure` needs a pattern | It accepted any error. |
| `late_arrivals_release_paused_floors`, `edge_faults_with_unmetered_pop` and `restore_overcounts_spend` are removed | Each is now an assertion with its former target. |
| `reserves_leave_money_unspent` | It adds higher targets beside the unchanged limits. |
| `sold_out_groups_test.go` | The old scenario must now keep every promise. The expected failure has a copy with a meter that is 2 s late, and still bills 1.50 of the cap. |
| The overload flood | It grows until both edges are overloaded, where one sufficed. The check is unchanged. |
| The check `committed` | It runs in every test of `test/promises`, and ran in three. |
| Fixtures of 5a9f0395, refused HTTP methods, a retry after 503, and further cases in existing tests | They only add assertions. |

## Trials

Each planted one bug with `go build -overlay` or `go test -overlay`.

| Trial | Bug | Result |
|---|---|---|
| 1 | The ledger issues 1,000 times its rate from minute 10 of each slice, and does not count that | `TestFreezeHoldsGroupsThatTheCapPaysFor`, which has an hourly window and the oracle, passes. |
| 2 | `Seller.sell` withholds nothing once the ledger is back | 300 seeds pass, and so do the two tests of the seller's limits and four tests of outages. |
| 3 | `Seller.sell` also sells as credit what it has sold as seats | 300 seeds pass. `TestSeatsReplaceUnsoldCreditOnlyWithoutTheLedger` fails. |
| 4 | `Seller.sell` also sells as seats what it has sold as credit | Seeds 4 and 17 fail. |

## After the review

The three unjustified changes were undone. The oracle follows each slice to its end, and finds the trial's uncounted rate. `TestFirstSliceAfterAnOutageWithholdsTheSeatsThatReplacedCredit` fails without what the seller withholds, and the planted bugs include the fourth trial. The expected failure has an upper limit of 1.5.

## Later changes

A second model-run review, which wrote none of the changes, read every change of an existing test, oracle, fixture, CI step and promise from bf40ee23 to 11ddd850, and one of 24c76468 that the tables above lack.
It ran single tests and the trials below, but not CI, and no test on real processes.

| Change | What is no longer checked or promised | Justified | What would restore it |
|---|---|---|---|
| `checkUnconfirmed` [allows a move to a premium PoP](bugs/cheaper-premium-move-fails-check.md) without the ledger if price times ceiling does not rise | That nobody enters the premium tier then. It compares ceilings, not the bitrate that was played. | Yes. The guarantees say that no ceiling or cost rises, and the original requirement is that the shard "refuses upgrades and keeps or lowers cost". That takes an upgrade to be a higher ceiling or cost, not a tier. The check can still fail (trial 5). But the edge does not enforce the rule for a resuming session (trial 6). | The old condition, with an edge that refuses every such move. |
| Seed 1597 is in `OpenSeeds`, and its expected failure replaces that of seed 95904 | That seed 1597 passes, as it did before. The old expected failure also required 45% of the usable credit. The new one holds 36%, and accepts any rate above 0. Other kinds of violation still fail its test. | As the record of a regression: the fix for seed 95904, which must now pass, made this seed fail. The loss of the lower limit is not. | A lower limit of 33%, and a fix of `repeated_kills_strand_credit`. |
| The oracle's `findCreditLimit` subtracts converted seats only as far as the sold seats exceed each slice's seat limit | That credit stays lower by those seats under a slice whose limit already includes them. | Yes. That counted them twice. The limit is still the rate of one slice, less the converted seats that this slice does not cover. Seeds 4 and 17 still find the bug of trial 4. | Nothing is needed. The old rule reports a false violation in seed 651. |
| `TestRetirementRefundsNoCreditThatAPopWithoutReadingsMayHaveServed` requires a ratio of 1 at 115 s and 0.99 at 120 s. It required 1 at 120 s. | A refund of up to 1% of the estimate between 5 and 10 s after the retirement. The ratios are 1.023 and 0.996. | Probably. A refund at the retirement still fails. The test attributes the later fall to expired tokens, which neither it nor this review verifies. | Compare the estimate without the tokens, with a limit of 1 at 120 s. |

The other changes are as strict or stricter: the oracle's standing rates, the upper limit of `passive_stream_behind_late_meter`, the new planted bug (which is that of trial 4), the alteration `PremiumMoveCostsAThirdMore`, and the summary in `.ci/steps.sh`.
The new expected failures `capacity_ignored_without_cmcd` and `groups_leave_few_seats_without_ledger` replace no assertion. The second refuses 67% of the joins, and would accept 100%.

| Trial | Input | Result |
|---|---|---|
| 5 | Synthetic records with a premium move, for every held and granted rung and for a reply without a ceiling | `checkUnconfirmed` reports exactly the moves that cost more or have no ceiling, and never panics. It detects `PremiumMoveCostsAThirdMore` in each record. |
| 6 | `Edge.enforce` without a confirmed budget, with a proposal to move a session that holds 730 kbit/s on a standard PoP to a premium one | A playing session is refused. A resuming one gets 365 kbit/s at four times the price, which doubles its cost: `limitMoveCost` permits every move whose report has no path. `checkUnconfirmed` reports such a move, as it did before, so a test on real processes can fail intermittently. |

After this review, the edge [refuses the move of trial 6](bugs/resumption-enters-premium-without-ledger.md), and seed 1597 got its lower limit of 33%.
