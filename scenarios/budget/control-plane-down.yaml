# All controllers and ledgers are down for a minute, in which a PoP dies and viewers keep joining.
name: control-plane-down
duration: 10m
warmup: 4m
conditions: {preset: field}
player: {load_balancer: true}
topology: {regions: 2, isps_per_region: 5}
audience: {peak_viewers: 3000, mean_session: 10m}
budget: {window: 1h, cap_ratio: 0.6}
cluster: {edges: 6, controllers: 3, aggregators: 2, pop_agents: 3}
events:
  - {at: 320s, for: 2m, type: pop_down, pops: alpha-r01-1}
faults:
  - {at: 5m, for: 1m, type: kill, targets: [{role: controller, count: all}, {role: ledger, count: all}]}
