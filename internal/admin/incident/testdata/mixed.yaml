# Faults of a last mile, of PoPs, of nodes and of the origin, some of which overlap.
name: mixed
duration: 9m
conditions: {preset: field}
budget: {window: 5m}
topology: {regions: 4, isps_per_region: 6}
events:
  - {at: 70s, for: 100s, type: access, cohorts: "r02/isp00[1-2]/*", factor: 0.3}
  - {at: 120s, for: 120s, ramp: 20s, type: pop_capacity, pops: "bravo-r01-*", factor: 0.2, silent: true}
  - {at: 480s, for: 12s, type: blackhole, cohorts: "*/*/*", pops: "*", fraction: 1}
faults:
  - {at: 310s, for: 30s, type: kill, targets: [{role: edge, count: 1}]}
  - {at: 360s, for: 25s, type: kill, targets: [{role: controller, leader: true}]}
  - {at: 410s, for: 30s, type: partition, targets: [{role: ledger, count: all}]}
