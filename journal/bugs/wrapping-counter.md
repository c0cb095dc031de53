# A counter that wraps fast makes `steer spend` too low (open)

**Found by** an independent model-run test of the budget, as a lead. In the ledger's model, `steer spend` lacks nearly all bytes of a PoP whose counter wraps every
2.5 s or faster, 10% of them at 4 s, and 1% at 40 s.

**Cause.** Each wrap is a restart, and the bytes before it are on no counter.

**Fix.** None. The charges stand in, so the cap holds (at most 95% in those runs), and `meter_doubtful` names a PoP whose readings are dropped. Readings do not say
how often a counter has wrapped between them, nor at which value, so no exact figure exists. Reporting the charges instead would overstate an invoice.

**Cost.** A wrap every 4 to 10 s leaves 30% of the cap unspent.

**Test.** `TestCounterThatWrapsKeepsTheCap`, marked `wrapping_counter_understates_spend`.
