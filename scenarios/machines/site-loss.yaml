# The audience grows by a million a minute to 12 million. Cut off one site's machines at the peak.
name: site-loss
duration: 12m
topology: {regions: 60}
audience:
  peak_viewers: 12000000
  curve: [{at: 0s, fraction: 0.3333}, {at: 8m, fraction: 1.0}]
budget: {window: 12m, cap_ratio: 0.8}
cluster: {replicas: 5, ledgers: 5, sites: [a, b, c]}
events:
  - {at: 510s, for: 150s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}
