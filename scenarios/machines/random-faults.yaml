# Incidents for a 32-minute run in which the machines of the control plane fail at random.
name: random-faults
duration: 32m
audience: {peak_viewers: 1000000}
budget: {window: 5m, cap_ratio: 0.9}
cluster: {replicas: 5, sites: [a, b, c]}
events:
  - {at: 120s, for: 240s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}
  - {at: 500s, for: 200s, type: pop_down, pops: "alpha-r0[1-4]-*"}
  - {at: 800s, for: 200s, ramp: 20s, type: pop_capacity, pops: "bravo-r0[1-3]-*", factor: 0.2, silent: true}
  - {at: 1100s, for: 200s, ramp: 30s, type: surge, cohorts: "r04/*/*", factor: 3.0}
  - {at: 1400s, for: 40s, type: telemetry_loss, cohorts: "r0[1-2]/*/*", fraction: 1.0}
  - {at: 1500s, for: 240s, type: pop_capacity, pops: "alpha-*", factor: 0.3}
