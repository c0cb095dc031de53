# A three-hour match with hourly budget windows: the audience builds, dips at half-time and leaves, and each hour has an incident.
name: match
duration: 3h
audience:
  curve: &curve
    - {at: 0s, fraction: 0.3}
    - {at: 30m, fraction: 0.9}
    - {at: 75m, fraction: 1.0}
    - {at: 80m, fraction: 0.7}
    - {at: 90m, fraction: 0.7}
    - {at: 95m, fraction: 0.95}
    - {at: 165m, fraction: 1.0}
    - {at: 180m, fraction: 0.4}
  expected_curve: *curve
budget: {window: 1h, cap_ratio: 0.8}
events:
  - {at: 40m, for: 10m, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}
  - {at: 100m, for: 8m, ramp: 20s, type: pop_capacity, pops: "bravo-r0[1-3]-*", factor: 0.2, silent: true}
  - {at: 140m, for: 5m, type: pop_down, pops: "alpha-*"}
