# The controller of the largest cohort pauses for 20 s as an incident begins. Later, telemetry stops.
name: stale-controller
conditions: {preset: field}
duration: 5m
budget: {window: 5m}
events:
  - {at: 90s, for: 120s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}
  - {at: 180s, for: 40s, type: telemetry_loss, cohorts: "r0[1-2]/*/*", fraction: 1.0}
  - {at: 230s, for: 40s, type: telemetry_loss, cohorts: "r03/*/*", fraction: 0.0, delay: 20s}
faults:
  - {at: 91s, for: 20s, type: pause, targets: [{role: controller, leader: true}]}
