# An internet exchange fails. It carries the largest PoP of both standard providers in two regions.
name: exchange-outage
conditions: {preset: field}
duration: 6m
topology: {regions: 4, isps_per_region: 8}
audience: {peak_viewers: 10000}
events:
  - {at: 150s, for: 110s, type: pop_down, pops: "alpha-r0[12]-1"}
  - {at: 150s, for: 110s, type: pop_down, pops: "bravo-r0[12]-1"}
