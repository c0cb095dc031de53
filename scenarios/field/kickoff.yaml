# The audience quadruples in three minutes, one region surges, and most viewers leave at the end.
name: kickoff
conditions: {preset: field}
audience:
  curve: [{at: 0s, fraction: 0.25}, {at: 60s, fraction: 0.25}, {at: 240s, fraction: 1.0}, {at: 510s, fraction: 1.0}, {at: 570s, fraction: 0.2}]
budget: {cap_ratio: 0.75}
events:
  - {at: 270s, for: 200s, ramp: 30s, type: surge, cohorts: "r04/*/*", factor: 3.0}
