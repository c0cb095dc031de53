# Every node is down for 30 minutes of an hourly window. Joiners wait meanwhile, but nobody who plays may be stopped.
name: all-nodes-down
duration: 1h
conditions: {preset: field}
player: {load_balancer: true}
topology: {regions: 2, isps_per_region: 5}
audience: {peak_viewers: 1500}
budget: {window: 1h, cap_ratio: 0.6}
cluster: {edges: 6, controllers: 3, aggregators: 2, pop_agents: 3}
faults:
  - at: 15m
    for: 30m
    type: kill
    targets: [{role: edge, count: all}, {role: aggregator, count: all}, {role: controller, count: all}, {role: ledger, count: all}, {role: pop-agent, count: all}]
