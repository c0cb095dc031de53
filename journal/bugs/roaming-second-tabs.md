# Second tabs of modules are not stopped if their polls change the edge

**Open,** with no test yet.

**Found by** a model-run test of 99fd2975 on real processes. The bill was 1.20 and 1.21 of the cap, against 0.91 on one edge, and 1.06 and 1.14 after an edge was killed. Before second tabs needed a seat, it was 1.27.

**Probable cause.** Only the edge that saw a tab start knows that it is the later one, and no other stops it. The commit before stopped them at any edge, but always the viewer's first tab.
