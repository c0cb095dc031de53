# A data center that all providers share loses power, so a whole region has no PoP of its own. They return one by one.
# After the AWS Sydney outage (https://aws.amazon.com/message/4372T8), as summarized in https://github.com/danluu/post-mortems
name: site-power-loss
conditions: {preset: field}
events:
  - {at: 150s, for: 120s, type: pop_down, pops: "cobalt-r03-*"}
  - {at: 150s, for: 180s, type: pop_down, pops: "bravo-r03-*"}
  - {at: 150s, for: 260s, type: pop_down, pops: "alpha-r03-*"}
