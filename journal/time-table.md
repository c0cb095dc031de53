# Where the time goes at full size

## The question

Do 4 million direct viewers survive the loss of a site during the herd incident, and which phase is furthest from its limit? One machine of 32 cores holds about 100,000.
It cannot show the fan-in of 380 edges at one ledger, or 1.2 million reconnections at once. A rehearsal at 400,000 finds the smallest cluster that can.
