# Players report ten times as often as usual, to edges of the usual size of 500,000 viewers.
name: report-flood
duration: 2m
warmup: 20s
audience: {peak_viewers: 1000000}
player: {report_interval: 200ms}
cluster: {edges: 2}
events:
  - {at: 40s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}
