# The incident that `steer up` plays without arguments. The largest PoP loses 85% of its capacity, the controller of
# the largest cohort is killed during the evacuation, and then a provider degrades while it reports healthy PoPs.
name: demo
duration: 3m
warmup: 20s
budget: {window: 3m}
events:
  - {at: 40s, for: 70s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}
  - {at: 115s, for: 40s, ramp: 10s, type: pop_capacity, pops: "bravo-r02-*", factor: 0.3, silent: true}
faults:
  - {at: 55s, for: 20s, type: kill, targets: [{role: controller, leader: true}]}
