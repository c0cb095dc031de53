# An edge raised a viewer that a peer had just sent back

**Found by** `steer fuzz`, seed 667: a PoP got up to 17% more than its `headroom_kbps`.

**Cause.** With a random edge for each report, one edge moved a module away and back at a low ceiling. The other saw the same path as before, and raised it. A poll's state dates its last move, but a packed report has none.

**Fix.** A report of that kind with a peer's newer grant counts as an arrival at that grant's ceiling.

**Cost.** A relay that changes the edge at least every 11 s gets no raise on a PoP with `headroom_kbps`.
