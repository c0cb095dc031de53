# A leaked route sends three ISPs' traffic for one provider through a small network, which drops much of it.
name: route-leak
conditions: {preset: field}
duration: 6m
topology: {regions: 4, isps_per_region: 8}
audience: {peak_viewers: 10000}
events:
  - {at: 125s, for: 150s, ramp: 8s, type: peering, cohorts: "*/isp00[235]/*", pops: "bravo-*", factor: 0.07, error_rate: 0.15}
