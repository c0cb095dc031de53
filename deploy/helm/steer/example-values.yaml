deployment:
  ladder_kbps: [365, 730, 1100, 2000, 3000, 4500, 6000]
  budget: {window: 1h, cap_dollars: 400}
  providers:
    - {name: alpha, price_per_gb: 0.002}
    - {name: bravo, price_per_gb: 0.002}
  regions: [{name: east}]
  isps: [other]
  device_classes: [{name: tv, max_kbps: 6000}]
  pops:
    - {name: alpha-east, provider: alpha, region: east, base_url: "https://east.alpha.example/", capacity_kbps: 400000000, headroom: 20000}
    - {name: bravo-east, provider: bravo, region: east, base_url: "https://east.bravo.example/", capacity_kbps: 400000000, headroom: 20000}
popAgent:
  nodes:
    - {pops: [alpha-east], standby_pops: [bravo-east], public_address: "agent-0.steer.example.com:443"}
    - {pops: [bravo-east], standby_pops: [alpha-east], public_address: "agent-1.steer.example.com:443"}
edge:
  pools:
    east: {regions: [east], public_address: "east.steer.example.com:443"}
