# 60 million viewers and 120,000 cohorts, for about 1,000 one-core machines.
name: sixty-million
duration: 5m
topology: {regions: 300}
audience: {peak_viewers: 60000000}
budget: {window: 5m}
cluster: {replicas: 5, ledgers: 5, sites: [a, b, c]}
events:
  - {at: 120s, for: 120s, type: pop_capacity, pops: "alpha-r0[1-5]-1", factor: 0.15}
