# A whole match for a television audience on three CDNs with gates, with half-time and a provider outage.
name: match-all-gates
duration: 125m
conditions: {preset: field, player_shares: {module: 0.15, standard: 0.35, passive: 0.5}, integrations: [commercial]}
player: {load_balancer: true}
topology: {regions: 2, isps_per_region: 5}
audience:
  peak_viewers: 2500
  curve: &curve [{at: 0s, fraction: 0.25}, {at: 5m, fraction: 0.3}, {at: 12m, fraction: 0.95}, {at: 100m, fraction: 1}, {at: 118m, fraction: 1}, {at: 123m, fraction: 0.2}]
  expected_curve: *curve
budget: {window: 1h, cap_ratio: 1.0}
events:
  - {at: 30m, for: 3m, type: pop_down, pops: "alpha-*"}
  - {at: 55m, for: 15m, type: pause, cohorts: "*/*/*", fraction: 0.3}
  - {at: 90m, for: 5m, type: pop_capacity, pops: "bravo-r01-*", factor: 0.4, silent: true}
