# A provider fails in two regions while a third of the audience has paused, and is still down when they return.
name: outage-at-half-time
conditions: {preset: field}
duration: 6m
topology: {regions: 4, isps_per_region: 8}
audience: {peak_viewers: 10000}
events:
  - {at: 90s, for: 100s, type: pause, cohorts: "*/*/*", fraction: 0.33}
  - {at: 150s, for: 130s, type: pop_down, pops: "alpha-r0[13]-*"}
