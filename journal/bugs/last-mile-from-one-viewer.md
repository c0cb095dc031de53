# One slow viewer turned a slow link into a fault of the last mile

**Found by** `TestIncidentsNameTheFaultsOfEveryScenario/field/peering`, after a change of the planner had altered that run. An ISP with a healthy last mile joined another region's incident,
which then had 2,693 affected viewers for 1,186.

**Cause.** 595 of the ISP's 1,438 viewers on one provider were slow for a moment, and 1 of its 5 on another. The rule compared only the shares, and 20% was close enough to 41%.

**Fix.** The last mile needs three slow viewers on the other links. With fewer and a similar share, the link stays suspected.

**Cost.** A mild fault of a last mile shows later or not at all while fewer than three of the ISP's viewers on other providers are slow.

**Test.** `TestOneSlowViewerOnAnotherLinkIsNoEvidenceOfTheLastMile`.
