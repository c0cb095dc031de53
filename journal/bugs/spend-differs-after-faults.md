# `steer spend` differed from the bill after combined faults

**Found by** `steer fuzz`: seeds 25963, 36165, 200990 and 201861. A provider's figure for a 20 s window was up to three times the bill. The bill stayed within the cap. There were two causes.

## A lost rise of a price (36165, 200990, 201861)

**Cause.** A restore lost the version with a rise. The ledger recovered it from a node, and then valued all time since the backup at the higher price, as if the time of the rise were unknown.
Readings that were 60 s late got that price. The recovered version lists its former prices with their times, but only the rebuild used them, and only to raise prices.

**Fix.** `appendLostPrices` divides the lost time by those entries. No price falls below the backup's, because the two histories may have diverged. A rise that was lost together with
its cut now also reaches the readings that arrive after the resume, which had got the low price.

**What stays.** Bytes after a lost cut keep the backup's price until the last lost change. A version of a8c4d8d has no former prices, so its price still holds from the backup on.

## Lost readings across a window boundary (25963)

**Cause.** The pop-agents' clocks were 232 ms behind, over links of 35 ms. The ledger could not prove that offset to be within 250 ms, and dropped 17 s of readings. The edges were cut off too, so
no report dated the bytes, and they were divided by time, although the ceilings had expired before the boundary. The oracle takes such readings for delivered, which is stricter than the link.

**Fix.** Each pop-agent already sends the counter of the window's start, for a restore. `recordIncrementSpend` now divides an increment there.

**Rejected.** Queueing that baseline as a reading. It would also change the cap's bound: the second part of the gap would pass for a periodic meter's, whose shortfall has a wider tolerance.
The baseline thus changes only what is reported. A gap over several boundaries gets only the last, and one in the PoP's own posts none: `misdated_spend_of_gap`.

**Cost.** None; no format changes.

**Tests.** `TestRecoveredSettingsDateTheLostPrices`, `TestBaselineDividesThePassiveSpendOfLostReadings`, and the four seeds in `failedPlans`.
