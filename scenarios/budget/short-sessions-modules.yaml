# An hourly window with a tight cap and sessions of 3 minutes, for modules on CDNs without a gate.
name: short-sessions-modules
duration: 1h
conditions: {preset: field, player_shares: {module: 1}, integrations: [commercial], disable_gates: true, meter_delay: 60s}
player: {load_balancer: true}
topology: {regions: 2, isps_per_region: 5}
audience: {peak_viewers: 1500, mean_session: 3m}
budget: {window: 1h, cap_ratio: 0.35}
