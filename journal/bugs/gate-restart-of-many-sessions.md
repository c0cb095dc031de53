# A large gate restarted too slowly to keep its sessions

**Found by** a model-run measurement of one gate with 250,000 sessions. Its state file had 460 MiB, was up to 14 s old, and took 17 s to load. A session needs a new admission after 15 s.

**Cause.** Each session was JSON, encoded and then validated again. Apart from that, each admission scanned all first segments in flight: 146 µs with 10,000.

**Fix.** The file is in `encoding/gob`: 175 MiB, up to 6 s old, and loaded in 4 s. The scan runs only when an arrival may be late, so that check takes 71 ns.

**Cost.** The file is no longer text, and an earlier release cannot read it. At 250,000 sessions the margin is still thin: players that request only every 12 s were all admitted again.

**Test.** `TestSavedSessionDoesNotRepeatItsFieldNames`, `TestSessionsOfAJSONFileSurviveASave`, `BenchmarkAdmissionBesideManyArrivals`.
