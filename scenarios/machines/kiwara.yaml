# Four million viewers and one incident, for about 50 one-core machines.
name: kiwara
duration: 5m
budget: {window: 5m}
cluster: {replicas: 3, sites: [a, b, c]}
events:
  - {at: 120s, for: 120s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}
