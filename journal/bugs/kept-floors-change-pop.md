# Departures elsewhere replaced the floors of silent players

**Found by** an independent model-run review. In the ledger's model the bill was 103% of the cap.

**Cause.** Edges released the same share of the expired floors on every PoP. With departures on other PoPs, the kept sum moved there. When the silent players' own meter
then stopped, their PoP had no floors left to keep, and nothing showed their bytes.

**Fix.** The kept sum goes first to the PoPs whose readings show the unexplained spend. The sum itself is unchanged.

**Cost.** `Allowance.kept_pops` and `kept_rates` are new.

**Test.** `TestDeparturesElsewhereLeaveTheFloorsOfSilentPlayersOnTheirPop`.
