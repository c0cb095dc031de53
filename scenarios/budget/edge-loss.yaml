# A third of the edges are killed for good, under a binding cap.
name: edge-loss
duration: 12m
warmup: 4m
conditions: {preset: field}
player: {load_balancer: true}
topology: {regions: 2, isps_per_region: 5}
audience: {peak_viewers: 3000}
budget: {window: 1h, cap_ratio: 0.6}
cluster: {edges: 9, controllers: 3, aggregators: 2, pop_agents: 3}
faults:
  - {at: 5m, type: kill, targets: [{role: edge, count: all, site: site-c}]}
