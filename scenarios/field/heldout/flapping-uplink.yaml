# The uplink of one provider's largest site fails three times, and has half its capacity in between.
name: flapping-uplink
conditions: {preset: field}
duration: 6m
topology: {regions: 4, isps_per_region: 8}
audience: {peak_viewers: 10000}
events:
  - {at: 120s, for: 170s, type: pop_capacity, pops: "alpha-r01-[12]", factor: 0.5, silent: true}
  - {at: 120s, for: 9s, type: pop_down, pops: "alpha-r01-[12]"}
  - {at: 175s, for: 14s, type: pop_down, pops: "alpha-r01-[12]"}
  - {at: 250s, for: 7s, type: pop_down, pops: "alpha-r01-[12]"}
