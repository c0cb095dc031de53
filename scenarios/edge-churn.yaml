# Edges are replaced as on spot machines, and then the audience doubles. Compare with the same file without its faults.
name: edge-churn
duration: 15m
conditions: {preset: field}
player: {load_balancer: true}
topology: {regions: 2, isps_per_region: 5}
audience: {peak_viewers: 4000, curve: [{at: 0s, fraction: 0.5}, {at: 10m, fraction: 0.5}, {at: 12m, fraction: 1.0}]}
budget: {window: 15m, cap_ratio: 0.6}
cluster: {edges: 12}
faults:
  - {at: 70s, for: 20s, type: kill, disk: empty, targets: [{role: edge, count: 2}]}
  - {at: 115s, for: 20s, type: kill, disk: empty, targets: [{role: edge, count: 2}]}
  - {at: 160s, for: 20s, type: kill, disk: empty, targets: [{role: edge, count: 2}]}
  - {at: 205s, for: 20s, type: kill, disk: empty, targets: [{role: edge, count: 2}]}
  - {at: 250s, for: 20s, type: kill, disk: empty, targets: [{role: edge, count: 2}]}
  - {at: 295s, for: 20s, type: kill, disk: empty, targets: [{role: edge, count: 2}]}
  - {at: 340s, for: 20s, type: kill, disk: empty, targets: [{role: edge, count: 2}]}
  - {at: 385s, for: 20s, type: kill, disk: empty, targets: [{role: edge, count: 2}]}
  - {at: 430s, for: 20s, type: kill, disk: empty, targets: [{role: edge, count: 2}]}
  - {at: 475s, for: 20s, type: kill, disk: empty, targets: [{role: edge, count: 2}]}
  - {at: 520s, for: 20s, type: kill, disk: empty, targets: [{role: edge, count: 2}]}
  - {at: 565s, for: 20s, type: kill, disk: empty, targets: [{role: edge, count: 2}]}
