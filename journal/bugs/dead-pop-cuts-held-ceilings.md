# A PoP's death cut ceilings by several rungs while they could not rise

A model-written load of 2,000 players found it when a PoP died during an outage of all aggregators: 14 and 39 such cuts in two runs. A trace of the edge's decisions showed two causes.

**Cause.** While failovers lack headroom and no planner acts, every other session gives up one rung of what it plays. The edge estimated that rung from the session's usual rate and from its
last target at this edge, which can be minutes old, and so took 7800 to 2000 kbit/s. Also, the first errors of a dead PoP mark its peering as impaired, which gave standard
players the lowest rung although their buffers were full. They kept that rung after their move. Another seed then showed a third cause, 21 times: a dead PoP gave
the lowest rung to the sessions of a cohort that sent no measurements, in a region that was otherwise fresh.

**Fix.** The edge never assumes less than the bitrate that the session played when the shortage began. An impaired peering cuts a ceiling that cannot rise again only when the buffer is short, like
the other signs of a stall. A session without measurements, in a cohort without fresh data, keeps its ceiling until it is moved.

**Rejected.** The bitrate alone, without the estimate: each edge that adopts the session would take another rung.

**Cost.** Without fresh data, a standard player on an impaired peering is cut later. The effect on stalls was not measured.

**Tests.** `TestBlockedFailoversCostOtherSessionsOneRungWithoutFreshData`, `TestImpairedLinkCutsNoStandardPlayerWithAFullBufferWithoutFreshData`,
`TestDeadPopCutsNoStayingSessionOfASilentCohort`.

**What still lowers a held ceiling by more than a rung.** Later seeds of the load showed three cases. The first two have [a later fix](target-cuts-held-ceilings.md). During an outage of the controllers, 73 sessions were cut within seconds of their PoP becoming slow. A congested PoP's target, which rests on the PoP's fresh reports, took 14
sessions of a silent cohort from 7800 to 4500 kbit/s, while the fresh cohorts there fell further. And after a loss of the ledger, 2 sessions on a premium PoP fell to 2000 kbit/s, although the cap did not bind.
We first blamed [the edge's throttle](ledger-loss-after-demand-dip.md), but the record fits [an expired target bitrate](expired-target-cuts-premium.md).
