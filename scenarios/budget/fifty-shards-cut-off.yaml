# 50 shards are cut off from the ledger for the whole second window, in which the audience doubles.
name: fifty-shards-cut-off
duration: 11m
conditions: {preset: field}
player: {load_balancer: true}
topology: {regions: 5, isps_per_region: 10}
audience: {peak_viewers: 4000, curve: [{at: 330s, fraction: 0.5}, {at: 6m, fraction: 1}]}
budget: {window: 5m, cap_ratio: 0.6}
cluster: {shards: 50, edges: 6, controllers: 3, aggregators: 2, pop_agents: 3}
faults:
  - {at: 290s, for: 320s, type: partition, targets: [{role: controller, count: all}], from: [ledger]}
