# One provider's certificate expires, so every request fails at once. The new one reaches its regions in turn.
name: expired-certificate
conditions: {preset: field}
duration: 6m
topology: {regions: 4, isps_per_region: 8}
audience: {peak_viewers: 10000}
events:
  - {at: 140s, for: 70s, type: peering, cohorts: "*/*/*", pops: "bravo-r0[12]-*", error_rate: 1}
  - {at: 140s, for: 140s, type: peering, cohorts: "*/*/*", pops: "bravo-r0[34]-*", error_rate: 1}
