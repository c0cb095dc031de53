# A day of log samples exceeded the documented memory

**Found by** a model-run test of the connectors. With 20 declared PoPs and 25 hourly windows, a ledger took 1,190 to 1,660 MB and an edge 770 MB. The manual sized them at 512 MiB and 1 GiB.

**Cause.** The time for late logs went from 2 to 25 hours, and every node kept all of those samples in memory.

**Fix.** An edge forgets a window that has been over for 2 hours, once a majority of the ledgers has stored it and it is idle. Its resident memory fell from 670 to 137 MB within 5 minutes of the last post.
**The ledgers' memory is not reduced;** the manual now states it. In two runs of the same test they took 990 to 1,350 MB, one 1,560 MB after a restart, and about 700 MB once idle.
An idle window would fit in a sixth of that as encoded frames, but a late line would then decode all of its PoPs inside the core, and that is not built.

**Cost.** After a restore, edges send again only the logs of the last 2 hours, as in earlier releases.

**Test.** `TestEdgeForgetsAnOldWindowOnlyOnceItIsStored`.
