ladder_kbps: [365, 730, 1100, 2000, 3000, 4500, 6000]

budget:
  window: 1h
  cap_dollars: 900
  target_dollars: 800 # the rest is a reserve for extra time

steering:
  mode: shadow # then canary, then active

providers:
  - {name: alpha, price_per_gb: 0.002}
  - {name: bravo, price_per_gb: 0.0025, share_limit: 0.6}
  - {name: cobalt, tier: premium, price_per_gb: 0.008}

regions:
  - {name: north, neighbors: [south], shard_count: 2}
  - {name: south, neighbors: [north]}

isps: [fibernet, cablecom, wireless, other]

device_classes:
  - {name: tv, max_kbps: 6000}
  - {name: desktop, max_kbps: 6000}
  - {name: mobile, max_kbps: 3000}

pops:
  - {name: alpha-north, provider: alpha, region: north, base_url: "https://north.alpha.example/live/"}
  - {name: alpha-south, provider: alpha, region: south, base_url: "https://south.alpha.example/live/"}
  - {name: bravo-north, provider: bravo, region: north, base_url: "https://north.bravo.example/live/"}
  - {name: bravo-south, provider: bravo, region: south, base_url: "https://south.bravo.example/live/"}
  - {name: cobalt-north, provider: cobalt, region: north, base_url: "https://north.cobalt.example/live/"}

replica_count: 3

nodes:
  - {name: ledger-1, role: ledger, site: a, address: "127.0.0.1:7101", admin_address: "127.0.0.1:7201"}
  - {name: ledger-2, role: ledger, site: b, address: "127.0.0.1:7102", admin_address: "127.0.0.1:7202"}
  - {name: ledger-3, role: ledger, site: c, address: "127.0.0.1:7103", admin_address: "127.0.0.1:7203"}
  - {name: controller-1, role: controller, site: a, address: "127.0.0.1:7111", admin_address: "127.0.0.1:7211"}
  - {name: controller-2, role: controller, site: b, address: "127.0.0.1:7112", admin_address: "127.0.0.1:7212"}
  - {name: controller-3, role: controller, site: c, address: "127.0.0.1:7113", admin_address: "127.0.0.1:7213"}
  - {name: aggregator-1, role: aggregator, site: a, address: "127.0.0.1:7121", admin_address: "127.0.0.1:7221"}
  - {name: aggregator-2, role: aggregator, site: b, address: "127.0.0.1:7122", admin_address: "127.0.0.1:7222"}
  - name: edge-1
    role: edge
    site: a
    address: 127.0.0.1:7131
    admin_address: 127.0.0.1:7231
    public_address: 127.0.0.1:7331
    regions: [north, south]
  - name: edge-2
    role: edge
    site: b
    address: 127.0.0.1:7132
    admin_address: 127.0.0.1:7232
    public_address: 127.0.0.1:7332
    regions: [north, south]
  - name: agent-1
    role: pop-agent
    site: a
    address: 127.0.0.1:7141
    admin_address: 127.0.0.1:7241
    public_address: 127.0.0.1:7341
    pops: [alpha-north, bravo-south, cobalt-north]
  - name: agent-2
    role: pop-agent
    site: b
    address: 127.0.0.1:7142
    admin_address: 127.0.0.1:7242
    public_address: 127.0.0.1:7342
    pops: [alpha-south, bravo-north]
