# One site of the control plane dies at the instant at which a provider does. Compare with the same file without its faults.
name: site-in-outage
duration: 220s
warmup: 60s
conditions: {preset: field}
player: {load_balancer: true}
topology: {regions: 3, isps_per_region: 8}
audience: {peak_viewers: 20000}
budget: {window: 10m, cap_ratio: 1.0}
cluster: {edges: 27, replicas: 5, ledgers: 5, pop_agents: 6, aggregators: 3, controllers: 6}
events: [{at: 80s, for: 100s, type: pop_down, pops: "alpha-*"}]
faults:
  - at: 80s
    for: 100s
    type: kill
    targets:
      - {role: edge, count: all, site: site-c}
      - {role: pop-agent, count: all, site: site-c}
      - {role: ledger, count: all, site: site-c}
      - {role: controller, count: all, site: site-c}
      - {role: aggregator, count: all, site: site-c}
