# A quarter of the audience, a million viewers, drops out and rejoins within 10 s.
name: rejoin
duration: 3m
warmup: 20s
audience:
  curve: [{at: 30s, fraction: 1.0}, {at: 31s, fraction: 0.75}, {at: 50s, fraction: 0.75}, {at: 60s, fraction: 1.0}]
