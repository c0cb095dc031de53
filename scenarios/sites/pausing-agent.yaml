# While a provider is down, a pop-agent runs for only 50 ms in every 1,550. Compare with the same file without its faults.
name: pausing-agent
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
  - {at: 80s, for: 1500ms, every: 1550ms, times: 64, type: pause, targets: [{role: pop-agent, count: 1}]}
