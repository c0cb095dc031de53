# The end of an overload cut healthy modules, and made them replace their sockets

**Found by** a model-run test of real modules on an edge that was short of processor time for 2 s, and by a rehearsal with 400,000 viewers.

**Symptom.** Four such episodes cut 200 modules from 7800 to 365 kbit/s 41 to 68 times. In the rehearsal, 25,000 modules dropped their sockets 6 s after a directive, which was a second storm of handshakes.

**Cause.** An overload's interval changes four times a second. A TTL is that interval rounded up, and a module keeps it until its next directive. The edge judged the module by the present
interval. So a report after 3 s was overdue, and the last report before the module's timeout got no renewal.

**Fix.** A session remembers the longest TTL that it may hold. The overdue cut, renewals, the gate's grant, the charge and the count of viewers use it. The same case has no cut and no lost socket.
It costs a byte per session, and after an overload a renewal can come one report early.

**Test.** `TestModuleKeepsItsSocketAndCeilingWhileTheIntervalStretchesAndRelaxes`.
