# The fault simulation checked no falls, and appended only retired PoPs

**Found by** a review of what `steer fuzz` covers.

**Falls.** `ExpectHeldCeilings` needs a cap that does not bind, and every plan has a tight one. `ExpectExplainedFalls` accepts a second rung only for a cause that it sees in the messages: an allowance below the edge's
demand, the retries of a player without a token bucket, a limit, the lease, the price or `headroom_kbps` of a new PoP, or an expired grant. It finds two planted bugs, at the seeds 7 and 104. It cannot find a ledger that grants too little, or the known issues of moves and expired grants.

**Wrong guesses.** Comparing the demand with the next 14 s of the allowance excused 84% of the sampled renewals, because each allowance drops soon after the shortest ceiling. With that ceiling's length it was 40%, before the reserve for arrivals was added.
The 11 seeds of 2,000 that then failed were cuts for retries, for that reserve, at the allowance's limit, after an expiry or for a new ladder. We suspected the reserve of cutting frozen ceilings under an ample cap, but a tenfold surge cut none.

**New PoPs.** In three of four plans with `delayed settings`, the nodes now start without the world's last PoP, which is standard or premium. The fault appends it, with its provider if that has no other. It got viewers in 88 of the first 153 plans with that fault.
An edge refuses a batch that names a PoP which it lacks, as it does a relay's. Pinned seeds also run with their retired PoP. This found [one bug](settings-delay-summaries.md).
