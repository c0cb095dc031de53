# Every shard loses the ledger across a window boundary, while premium paths would gain the most.
name: budget-partition
conditions: {preset: field}
budget: {window: 5m, cap_ratio: 0.9}
events:
  - {at: 140s, for: 300s, type: pop_capacity, pops: "alpha-*", factor: 0.3}
faults:
  - {at: 130s, for: 300s, type: partition, targets: [{role: ledger, count: all}]}
