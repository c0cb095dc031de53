# A tab before a range bypassed the bucket

An independent model-run test of the connectors found it. With `Range:<TAB>bytes=0-0`, one viewer took 180 times its grant through nginx, and 184% of the cap in 90 s.

**Cause.** Go trims the tab, so the gate charged one byte. nginx keeps it, saw no range, and sent the file. Tabs around the echoed CORS headers were free too.

**Fix.** `pop.conf` answers 400 if one of those three headers has a tab. The Worker already refuses a response above its charge.

**Cost.** One more regular expression for each request, not timed.

**Test.** `TestNginxRefusesATabInAHeaderThatDeterminesTheCharge`.
