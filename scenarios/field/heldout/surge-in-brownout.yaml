# A goal draws half as many viewers again to the largest region, while one provider has lost capacity there.
name: surge-in-brownout
conditions: {preset: field}
duration: 6m
topology: {regions: 4, isps_per_region: 8}
audience: {peak_viewers: 10000}
events:
  - {at: 100s, for: 200s, ramp: 40s, type: pop_capacity, pops: "alpha-r01-*", factor: 0.5}
  - {at: 170s, for: 120s, ramp: 25s, type: surge, cohorts: "r01/*/*", factor: 1.5}
