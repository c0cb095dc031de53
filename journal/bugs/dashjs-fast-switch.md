# dash.js with its default settings downloaded each segment four times

**Found by** an independent model-run test of the connectors, with no fault: 110 and 114 video downloads for 30 segments. The demo's page hid it, because it turns fast switching off.

**Cause.** After a switch up, dash.js replaces its buffered segments. That empties the token bucket, so the module lowers the limit. The limit rises again, and the cycle repeats.

**Fix.** The adapter sets `fastSwitchEnabled: false` with each limit. The finder's case then has 30 downloads.

**Cost.** A higher rendition shows only after the buffer has played.

**Unexplained.** On a loaded machine, 2 of 6 players of that case stayed at the lowest rendition for the whole minute, and 2 for half of it. So did 2 of 4, for the whole minute, whose page turned
fast switching off itself. The finder's own two such players did not.

**Test.** `TestDashJsWithFastSwitchDownloadsEachSegmentOnce`.
