# All ledgers are down for 5 minutes, under a binding cap.
name: ledger-loss
duration: 15m
warmup: 4m
conditions: {preset: field}
player: {load_balancer: true}
topology: {regions: 2, isps_per_region: 5}
audience: {peak_viewers: 3000}
budget: {window: 1h, cap_ratio: 0.6}
cluster: {edges: 6, controllers: 3, aggregators: 2, pop_agents: 3}
faults:
  - {at: 5m, for: 5m, type: kill, targets: [{role: ledger, count: all}]}
