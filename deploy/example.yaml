# A deployment that runs on one machine. docs/configuration.md describes every field.
ladder_kbps: [365, 730, 1100, 2000, 3000, 4500, 6000, 7800]
budget:
  window: 1h
  cap_dollars: 400
providers:
  - {name: alpha, tier: standard, price_per_gb: 0.002}
  - {name: bravo, tier: standard, price_per_gb: 0.002}
  - {name: cobalt, tier: premium, price_per_gb: 0.008}
regions:
  - {name: east, neighbors: [west]}
  - {name: west, neighbors: [east]}
isps: [fiber, cable, other]
device_classes:
  - {name: tv, max_kbps: 7800}
  - {name: mobile, max_kbps: 3000}
pops:
  - {name: alpha-east, provider: alpha, region: east, base_url: "https://east.alpha.example/"}
  - {name: bravo-east, provider: bravo, region: east, base_url: "https://east.bravo.example/"}
  - {name: cobalt-east, provider: cobalt, region: east, base_url: "https://east.cobalt.example/"}
  - {name: alpha-west, provider: alpha, region: west, base_url: "https://west.alpha.example/"}
  - {name: bravo-west, provider: bravo, region: west, base_url: "https://west.bravo.example/"}
# Controllers and ledgers delete audit records after 90 days.
audit_retention: 2160h
# With five replicas and five ledgers, one can restart while another is dead.
replica_count: 5
# Admin and public addresses serve HTTPS, except on a loopback host.
nodes:
  - {name: ledger-1, role: ledger, site: a, address: "localhost:7101", admin_address: "localhost:7201"}
  - {name: ledger-2, role: ledger, site: b, address: "localhost:7102", admin_address: "localhost:7202"}
  - {name: ledger-3, role: ledger, site: c, address: "localhost:7103", admin_address: "localhost:7203"}
  - {name: ledger-4, role: ledger, site: a, address: "localhost:7104", admin_address: "localhost:7204"}
  - {name: ledger-5, role: ledger, site: b, address: "localhost:7105", admin_address: "localhost:7205"}
  - {name: controller-1, role: controller, site: a, address: "localhost:7111", admin_address: "localhost:7211"}
  - {name: controller-2, role: controller, site: b, address: "localhost:7112", admin_address: "localhost:7212"}
  - {name: controller-3, role: controller, site: c, address: "localhost:7113", admin_address: "localhost:7213"}
  - {name: controller-4, role: controller, site: a, address: "localhost:7114", admin_address: "localhost:7214"}
  - {name: controller-5, role: controller, site: b, address: "localhost:7115", admin_address: "localhost:7215"}
  - {name: aggregator-1, role: aggregator, site: a, address: "localhost:7121", admin_address: "localhost:7221"}
  - {name: aggregator-2, role: aggregator, site: b, address: "localhost:7122", admin_address: "localhost:7222"}
  - name: edge-1
    role: edge
    site: a
    address: localhost:7131
    admin_address: localhost:7231
    public_address: localhost:7331
    regions: [east, west]
  - name: edge-2
    role: edge
    site: b
    address: localhost:7132
    admin_address: localhost:7232
    public_address: localhost:7332
    regions: [east, west]
  - name: pop-agent-1
    role: pop-agent
    site: a
    address: localhost:7141
    admin_address: localhost:7241
    public_address: localhost:7341
    pops: [alpha-east, cobalt-east, bravo-west]
    standby_pops: [bravo-east, alpha-west]
  - name: pop-agent-2
    role: pop-agent
    site: b
    address: localhost:7142
    admin_address: localhost:7242
    public_address: localhost:7342
    pops: [bravo-east, alpha-west]
    standby_pops: [alpha-east, cobalt-east, bravo-west]
