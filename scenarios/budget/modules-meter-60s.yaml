# An hourly window with a binding cap, for modules on CDNs without a gate. The meters are 60 s late.
name: modules-meter-60s
duration: 1h
conditions: {preset: field, player_shares: {module: 1}, integrations: [commercial], disable_gates: true, meter_delay: 60s}
player: {load_balancer: true}
topology: {regions: 2, isps_per_region: 5}
audience: {peak_viewers: 1500}
budget: {window: 1h, cap_ratio: 0.6}
