# Players are configured to report ten times as often as usual, and slow down when an edge asks them to.
name: report-flood
duration: 2m
warmup: 20s
player: {report_interval: 200ms}
events:
  - {at: 40s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}
