# A reply listed up to eight pathways

An independent model-run test of the edges found it with spare host names.

**Cause.** Each PoP added its spare name.

**Fix.** The list has four elements, and keeps room for the first PoP's other name.

**Cost.** With three or more PoPs, the fallbacks have no spare name.

**Tests.** `TestSparePathwaysFitThePriorityLimit`.
