# A cut fiber separates a region's largest ISP from all local standard PoPs. The neighbors' PoPs and the premium one stay reachable.
name: fiber-cut
conditions: {preset: field}
duration: 6m
topology: {regions: 4, isps_per_region: 8}
audience: {peak_viewers: 10000}
events:
  - {at: 130s, for: 120s, type: blackhole, cohorts: "r02/isp001/*", pops: "alpha-r02-*", fraction: 1}
  - {at: 130s, for: 120s, type: blackhole, cohorts: "r02/isp001/*", pops: "bravo-r02-*", fraction: 1}
