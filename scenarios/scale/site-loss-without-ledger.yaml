# A site is lost at 4 million viewers, while the ledgers reach only each other for 20 s. It needs about 22 GB of memory.
name: site-loss-without-ledger
duration: 90s
warmup: 10s
conditions: {preset: field}
player: {load_balancer: true}
topology: {regions: 20, isps_per_region: 100}
audience: {peak_viewers: 4000000}
cluster: {edges: 405, replicas: 5, ledgers: 5, pop_agents: 9, aggregators: 3, controllers: 6, cpu_time_factors: {ledger: 1}}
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
