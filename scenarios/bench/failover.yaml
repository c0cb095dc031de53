# A controller, an aggregator, an edge and the ledger's leader die in turn, during the evacuation of the largest PoP.
name: failover
duration: 3m
warmup: 20s
events:
  - {at: 30s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}
faults:
  - {at: 40s, for: 15s, type: kill, targets: [{role: controller, leader: true}]}
  - {at: 75s, for: 15s, type: kill, targets: [{role: aggregator, count: 1}]}
  - {at: 110s, for: 15s, type: kill, targets: [{role: edge, count: 1}]}
  - {at: 145s, for: 15s, type: kill, targets: [{role: ledger, leader: true}]}
