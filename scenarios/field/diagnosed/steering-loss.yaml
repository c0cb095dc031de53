# Half of the players cannot resolve the steering host, and then a large PoP fails.
# After Akamai's DNS outage of 22 July 2021, as reported in
# https://thetechportal.com/2021/07/23/bug-in-akamais-edge-dns-system-results-in-major-internet-outage-issue-now-fixed
name: steering-loss
conditions: {preset: field}
events:
  - {at: 120s, for: 240s, ramp: 30s, type: steering_loss, cohorts: "r0[1-3]/*/*", fraction: 0.5}
  - {at: 220s, for: 90s, type: pop_down, pops: bravo-r01-1}
