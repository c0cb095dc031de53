# For a minute, players report ten times as often as they are configured to, and ignore requests to slow down.
name: forced-flood
duration: 2m
warmup: 20s
events:
  - {at: 30s, for: 60s, type: report_flood, cohorts: "*/*/*", factor: 10}
  - {at: 50s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}
