# The gate asked for a latency beyond the live window

An independent model-run test of the connectors found it, with no fault. With `max_buffer: 30s` and a window of 20 s, Shaka Player played 10 s of HLS and then stalled for good, with or without the module.

**Cause.** `HOLD-BACK` had only lower bounds. The other players limit it themselves, as all do with an MPD's delay.

**Fix.** The gate keeps it two target durations inside each playlist, and at three or more. `steer manifest` cannot, because the window may still grow when it runs.

**Cost.** A player that joins a short or young stream has less buffer. The value changes while the window grows.

**Test.** `TestHoldBackStaysInsideTheLiveWindow`.
