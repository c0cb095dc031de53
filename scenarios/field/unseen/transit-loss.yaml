# One transit carrier loses packets, first steadily and then at intervals. It serves one PoP of every provider.
# After https://blog.cloudflare.com/a-post-mortem-on-this-mornings-incident
name: transit-loss
conditions: {preset: field}
events:
  - {at: 120s, for: 120s, type: peering, cohorts: "*/isp00[1-4]/*", pops: "*-r0[1-4]-1", factor: 0.15, error_rate: 0.1}
  - {at: 280s, for: 20s, type: peering, cohorts: "*/isp00[1-4]/*", pops: "*-r0[1-4]-1", factor: 0.15, error_rate: 0.1}
  - {at: 370s, for: 15s, type: peering, cohorts: "*/isp00[1-4]/*", pops: "*-r0[1-4]-1", factor: 0.15, error_rate: 0.1}
