# The test of three channels failed in half of its runs on a busy machine

**Found by** CI. `TestThreeChannelsEscapeAnOutageWithinTheCap` then failed 10 of 20 runs that shared five cores. It had two causes.

**No log was delivered (all 10).** The first lines are due about 79 s into the window. From 77 s on, the test waits for its players, and a gate can hold a last request until after 86 s.
Both of the later delivery loops had then passed their deadlines, and ran no iteration. The loop now always delivers once at or after its deadline.
An earlier fix had guessed that the first lines came late, and added the second loop.

**Joiners waited for money until the end (5 of them).** The deployment had no `expected_viewers`. The first 32 viewers therefore get an equal share of the whole cap, up to 2,280 kbit/s,
and the third channel's 16 are a surge, which [waits](../../docs/budget.md#pathways-without-a-gate). Only 22 to 28 were admitted. The passing runs depended on a race: if the ledger saw the first joins in time,
it forecast a minute of that growth, and most joiners got a low rung. The deployment now declares its 48 viewers. No limit, viewer or time has changed.

With both changes, 20 of 20 runs passed in the same way, with bills of 0.38 to 0.45 of the cap.

**Not traced.** In the runs with refusals, the ledger forecast a bill of under half the cap, but counted 75 to 85% of it as spent, mostly unconfirmed.
The window lasts 80 s, the logs are 60 s late, and nothing has a meter reading in the first 20 s.
