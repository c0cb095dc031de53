# direct-herd with 25 million viewers and 2 million joins a minute, for --packed-share 0.9. Cut off one site's machines at 150 s.
name: mixed-herd
duration: 5m
conditions: {preset: field}
audience: {peak_viewers: 25000000, mean_session: 12m30s}
player: {load_balancer: true}
cluster: {sites: [a, b, c]}
events:
  - {at: 120s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}
