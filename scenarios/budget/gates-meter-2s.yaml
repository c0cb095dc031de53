# An hourly window with a binding cap, for televisions behind gates. The meters are 2 s late.
name: gates-meter-2s
duration: 1h
conditions: {preset: field, player_shares: {module: 0.15, standard: 0.35, passive: 0.5}, integrations: [commercial], meter_delay: 2s}
player: {load_balancer: true}
topology: {regions: 2, isps_per_region: 5}
audience: {peak_viewers: 1500}
budget: {window: 1h, cap_ratio: 0.6}
