# The largest region of site-loss-without-ledger.yaml alone, on ledgers that are 14 times as slow.
name: site-loss-without-ledger-small
duration: 90s
warmup: 10s
conditions: {preset: field}
player: {load_balancer: true}
topology: {regions: 1, isps_per_region: 100}
audience: {peak_viewers: 550000}
cluster: {edges: 111, replicas: 5, ledgers: 5, pop_agents: 7, aggregators: 3, controllers: 6, cpu_time_factors: {ledger: 14}}
faults:
  - {at: 11s, for: 20s, type: partition, targets: [{role: ledger, count: all}], from: [edge, aggregator, controller, pop-agent]}
  - at: 12s
    type: kill
    targets:
      - {role: edge, count: all, site: site-c}
      - {role: aggregator, count: all, site: site-c}
      - {role: controller, count: all, site: site-c}
      - {role: ledger, count: all, site: site-c}
      - {role: pop-agent, count: all, site: site-c}
