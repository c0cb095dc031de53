# An hourly window with a tight cap and sessions of 3 minutes, for televisions behind gates.
name: short-sessions-gates
duration: 1h
conditions: {preset: field, player_shares: {module: 0.15, standard: 0.35, passive: 0.5}, integrations: [commercial], meter_delay: 60s}
player: {load_balancer: true}
topology: {regions: 2, isps_per_region: 5}
audience: {peak_viewers: 1500, mean_session: 3m}
budget: {window: 1h, cap_ratio: 0.35}
