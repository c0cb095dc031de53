# A flapping backend makes a large part of the audience start a new session at once, twice.
# After the Discord incident dj3l6lw926kl, as summarized in https://github.com/danluu/post-mortems
name: reconnect-herd
conditions: {preset: field}
events:
  - {at: 180s, ramp: 5s, type: rejoin, cohorts: "*/*/*", fraction: 0.4}
  - {at: 240s, ramp: 5s, type: rejoin, cohorts: "*/*/*", fraction: 0.4}
