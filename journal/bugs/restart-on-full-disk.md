# The reporter and the gate did not start on a full disk

A model-run review suspected it of the reporter, and the gate had the same code. With their state on a full tmpfs, both ran on, but exited with status 1 after a kill and a start.
The PoP then had no adverts or readings, and nginx answered every request with 502. By default a PoP's growing log can share that disk.

**Cause.** Each saves its state once at the start, to find a wrong path, and took any error for that.

**Fix.** A lack of space or quota is left to the periodic save, which logs it, and in the reporter [removes the outdated state](reporter-failed-save.md). Any other error still stops the start.
In the same run, both now served, and `steer spend` had exactly the 4,005,185 bytes of the log.

`steer manifest --watch` writes nothing at its start if its outputs are current, so it needs no change.

**Cost.** None.

**Tests.** `TestRestartOnAFullStateDiskKeepsMetering`, `TestNginxGateRestartsOnAFullDisk`.
