# One site of three dies while the cap binds.
name: site-loss
duration: 6m
topology: {regions: 6, isps_per_region: 10}
audience: {peak_viewers: 20000}
budget: {window: 6m, cap_ratio: 0.8}
cluster: {edges: 9, pop_agents: 6, aggregators: 3}
faults:
  - at: 172s
    type: kill
    targets:
      - {role: edge, count: all, site: site-c}
      - {role: pop-agent, count: all, site: site-c}
      - {role: ledger, count: all, site: site-c}
      - {role: controller, count: all, site: site-c}
      - {role: aggregator, count: all, site: site-c}
