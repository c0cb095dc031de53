# Each PoP of one provider that restarts crashes the next, so a PoP that has just recovered is about to fail again.
# After the AT&T outage of 1990, as summarized in https://github.com/danluu/post-mortems
name: restart-cascade
conditions: {preset: field}
events:
  - {at: 120s, for: 20s, type: pop_down, pops: "bravo-*-1"}
  - {at: 145s, for: 20s, type: pop_down, pops: "bravo-*-2"}
  - {at: 170s, for: 20s, type: pop_down, pops: "bravo-*-3"}
  - {at: 195s, for: 20s, type: pop_down, pops: "bravo-*-1"}
  - {at: 220s, for: 20s, type: pop_down, pops: "bravo-*-2"}
  - {at: 245s, for: 20s, type: pop_down, pops: "bravo-*-3"}
  - {at: 270s, for: 20s, type: pop_down, pops: "bravo-*-1"}
