# The testbed's set-up. The testbed reads its ladder, providers, audience, times and events from this file, and the
# simulator plays the same file.
name: testbed
duration: 200s
warmup: 40s
ladder_kbps: [365, 730, 1100, 2000, 3000]
topology:
  regions: 1
  isps_per_region: 1
  reference_kbps: 3000
  providers:
    - {name: alpha, tier: standard, pops_per_region: 1, capacity_ratio: 0.5, price_per_gb: 0.002, rtt: 5ms, peering_sigma: 0}
    - {name: bravo, tier: standard, pops_per_region: 1, capacity_ratio: 0.5, price_per_gb: 0.002, rtt: 5ms, peering_sigma: 0}
    - {name: cobalt, tier: standard, pops_per_region: 1, capacity_ratio: 0.5, price_per_gb: 0.002, rtt: 5ms, peering_sigma: 0}
  device_classes:
    - {name: desktop, share: 1, max_kbps: 3000, access_median_kbps: 500000}
audience:
  peak_viewers: 60
  mean_session: 24h
player:
  progress_timeout: 2s
budget:
  cap_ratio: 10
conditions:
  preset: field
  audio_kbps: 32
  player_shares: {module: 0.6, standard: 0.4, passive: 0}
  no_failover_share: 0
  integrations: [managed]
  # One machine has no distance, last mile or other tenants, and a shaped link loses no goodput under overload.
  switch_delay: 0s
  control_rtt: 5ms
  pauses_per_hour: 0
  access_outages_per_hour: 0
  background_load: 0
  overload_goodput: [1, 1]
  report_loss: 0
  report_delay: 0s
events:
  - {at: 60s, for: 40s, type: pop_capacity, pops: alpha-*, factor: 0.15, silent: true}
  - {at: 120s, for: 40s, type: pop_down, pops: bravo-*}
