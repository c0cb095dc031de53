# A purge empties one provider's caches, and its overloaded origin shield answers late.
name: cache-purge
conditions: {preset: field}
duration: 6m
topology: {regions: 4, isps_per_region: 8}
audience: {peak_viewers: 10000}
events:
  - {at: 160s, for: 25s, type: slow_requests, cohorts: "*/*/*", pops: "bravo-*", fraction: 0.7, delay: 2500ms}
  - {at: 185s, for: 60s, type: slow_requests, cohorts: "*/*/*", pops: "bravo-*", fraction: 0.2, delay: 1500ms}
