# Four million viewers across the boundary of an hourly budget window.
name: soak
duration: 70m
budget: {window: 1h}
cluster: {replicas: 3, sites: [a, b, c], ledgers: 3, pop_agents: 3}
events:
  - {at: 10m, for: 4m, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}
  - {at: 30m, for: 5m, ramp: 20s, type: pop_capacity, pops: "bravo-r0[1-3]-*", factor: 0.2, silent: true}
  - {at: 58m, for: 4m, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}
