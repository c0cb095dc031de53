# The oracle ignored the credit of adopted grants

Found by `steer fuzz`, in seeds 11502, 14506, 17208, 18554, 21337 and 22194 of 25,000.

**Symptom.** "The renewed ceilings cost" up to 28% more than an edge's allowance.

**Cause.** The oracle. An adopter adds the rest of a peer's grant to its allowance, and the issuer goes on paying for it. In each seed an edge with an allowance near its floors had cut
its adopted sessions, and spent that credit on its own joiners. `checkRenewals` compared those with the allowance alone.

**Fix.** The limit also has, for each adopted session, the present rate of the peer's grant less that of the edge's last grant, if that is positive. Both are grants that the oracle has seen, so it still trusts no figure of an edge.

**Why it is as strict.** Let A be the allowance, R the renewed ceilings, and P and G the rates of the peer's and the edge's grant of an adopted session. The ledger has reserved A + sum(P), and the sessions can spend R + sum(G).
The check permits R <= A + sum(max(0, P - G)). Without an adopted session that was cut, this is the old check. Otherwise it adds only money that the issuer has reserved and that no grant of the edge uses. It adds nothing
for a grant that precedes the oracle, or for a step that has ended.

**Failed attempt.** Counting only the sessions that the edge still serves left two seeds failing: the credit remains when a session moves on.

**Test.** The seeds are in `failedPlans`. `TestFaultSimulationFindsEachPlantedBug` still finds "directives are extended beyond the allowance".
