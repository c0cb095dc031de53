# Another tenant's downloads take most of one provider's capacity in two waves, and its reports do not show that.
name: game-release
conditions: {preset: field}
duration: 6m
topology: {regions: 4, isps_per_region: 8}
audience: {peak_viewers: 10000}
events:
  - {at: 110s, for: 70s, ramp: 15s, type: pop_capacity, pops: "bravo-*", factor: 0.45, silent: true}
  - {at: 230s, for: 70s, ramp: 5s, type: pop_capacity, pops: "bravo-*", factor: 0.3, silent: true}
