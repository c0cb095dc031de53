# A bad release reaches one provider's regions in turn, and is rolled back.
name: rolling-deploy
conditions: {preset: field}
duration: 6m
topology: {regions: 4, isps_per_region: 8}
audience: {peak_viewers: 10000}
events:
  - {at: 110s, for: 150s, type: pop_down, pops: "alpha-r04-*"}
  - {at: 140s, for: 125s, type: pop_down, pops: "alpha-r03-*"}
  - {at: 170s, for: 100s, type: pop_down, pops: "alpha-r02-*"}
  - {at: 200s, for: 75s, type: pop_down, pops: "alpha-r01-*"}
