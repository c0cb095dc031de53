# The store behind every provider hangs twice. All paths fail at once, so no move helps.
# After the Amazon S3 outage of 28 February 2017, as summarized in https://github.com/danluu/post-mortems
name: origin-stall
conditions: {preset: field}
events:
  - {at: 180s, for: 5s, type: blackhole, cohorts: "*/*/*", pops: "*", fraction: 1}
  - {at: 330s, for: 12s, type: blackhole, cohorts: "*/*/*", pops: "*", fraction: 1}
