# The test of an overload often overloaded no edge

**Found by** a model-run repetition of the real-time tests. `TestHalfTimeAndOverloadNearTheCap` failed one run of three, and one of two in a later repetition: "overloaded edges admitted 0 viewers".

**Cause.** Six senders flooded each edge, and each waited for its reply. In the failed run that gave a load of 0.8 to 1.03 of the edge's limit, so the report interval was stretched for about 2 s of the 20,
and no viewer happened to ask then. The run that passed had 4 joins.

**Fix.** The flood adds senders whenever its edge is not overloaded, and its 20 s start when both edges are. The check is unchanged, and the load is higher.

**Test.** That test.
