# The only shard of r01 has no quorum for 5 minutes, and that of r02 keeps its own. See region_worst_bitrates in the report.
name: shard-without-quorum
duration: 14m
warmup: 4m
conditions: {preset: field}
player: {load_balancer: true}
topology: {regions: 2, isps_per_region: 5}
audience: {peak_viewers: 3000}
budget: {window: 1h, cap_ratio: 0.6}
cluster: {edges: 6, shards: 2, controllers: 6, aggregators: 2, pop_agents: 3}
faults:
  - {at: 5m, for: 5m, type: kill, targets: [{role: controller, shard: 0, count: 2}]}
