# The floors of departed players add up behind a stopped meter (open)

**Found by** a test of a reported lead in virtual time. Under a cap for about 500 floors, 100 viewers were replaced every 5 minutes. With their PoP's meter stopped, 8 of the sixth audience played; with the meter, all.

**Cause.** `splitExpiredRate` keeps every expired floor of such a PoP. Only the cap bounds their sum.

**Not fixed.** Without the meter, a departed player looks like one that plays on and reaches no edge. A release would let the bill exceed the cap, which
`TestRunningEdgeKeepsTheFloorsOfSilentPlayersWithoutTheirMeter` forbids.

**Test.** `TestJoinersReplaceDepartedPlayersBehindAStoppedMeter`, as `stopped_meter_keeps_floors`.
