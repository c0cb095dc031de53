# All ledgers are down for 5 minutes across the end of an hourly window, under a binding cap.
name: ledger-loss-at-window-end
duration: 66m
warmup: 56m
conditions: {preset: field}
player: {load_balancer: true}
topology: {regions: 2, isps_per_region: 5}
audience: {peak_viewers: 1500}
budget: {window: 1h, cap_ratio: 0.6}
cluster: {edges: 6, controllers: 3, aggregators: 2, pop_agents: 3}
faults:
  - {at: 57m, for: 5m, type: kill, targets: [{role: ledger, count: all}]}
