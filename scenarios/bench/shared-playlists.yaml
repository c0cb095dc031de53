# Players without the module on shared playlists with a DVR window of 4 hours. The edge gets its share of the CDNs' requests for 4 million viewers.
name: shared-playlists
duration: 1m
warmup: 20s
conditions: {preset: field, disable_gates: true, shared_playlists: true, dvr_window: 4h}
topology:
  regions: 1
  providers:
    - {name: alpha, tier: standard, pops_per_region: 1, capacity_ratio: 0.75, price_per_gb: 0.002, rtt: 25ms, peering_sigma: 0.4}
    - {name: bravo, tier: standard, pops_per_region: 1, capacity_ratio: 0.75, price_per_gb: 0.002, rtt: 25ms, peering_sigma: 0.4}
audience: {peak_viewers: 12000}
cluster: {edges: 1, shards: 1}
events:
  - {at: 35s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}
