# Every fault type, in a world that is small enough for two cores.
name: faults
duration: 20s
warmup: 2s
topology: {regions: 2, isps_per_region: 3}
audience: {peak_viewers: 5000}
budget: {window: 1m}
events:
  - {at: 3s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}
faults:
  - {at: 1s, for: 2s, type: kill, disk: empty, targets: [{role: controller, leader: true}]}
  - {at: 4s, for: 3s, type: pause, targets: [{role: ledger, leader: true}, {role: edge, count: 1}]}
  - {at: 8s, for: 3s, type: partition, from: [edge], targets: [{role: ledger, count: all}]}
  - {at: 9s, for: 3s, type: clock_skew, offset: 1h, targets: [{role: aggregator, count: 1}]}
  - {at: 13s, for: 1s, type: kill, disk: old, targets: [{role: controller, leader: true}]}
