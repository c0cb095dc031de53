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
  - {name: ledger-1, role: ledger, site: a, address: "localhost:27101", admin_address: "localhost:27201"}
  - {name: ledger-2, role: ledger, site: b, address: "localhost:27102", admin_address: "localhost:27202"}
  - {name: ledger-3, role: ledger, site: c, address: "localhost:27103", admin_address: "localhost:27203"}
  - {name: ledger-4, role: ledger, site: a, address: "localhost:27104", admin_address: "localhost:27204"}
  - {name: ledger-5, role: ledger, site: b, address: "localhost:27105", admin_address: "localhost:27205"}
  - {name: controller-1, role: controller, site: a, address: "localhost:27111", admin_address: "localhost:27211"}
  - {name: controller-2, role: controller, site: b, address: "localhost:27112", admin_address: "localhost:27212"}
  - {name: controller-3, role: controller, site: c, address: "localhost:27113", admin_address: "localhost:27213"}
  - {name: controller-4, role: controller, site: a, address: "localhost:27114", admin_address: "localhost:27214"}
  - {name: controller-5, role: controller, site: b, address: "localhost:27115", admin_address: "localhost:27215"}
  - {name: aggregator-1, role: aggregator, site: a, address: "localhost:27121", admin_address: "localhost:27221"}
  - {name: aggregator-2, role: aggregator, site: b, address: "localhost:27122", admin_address: "localhost:27222"}
  - name: edge-1
    role: edge
    site: a
    address: localhost:27131
    admin_address: localhost:27231
    public_address: localhost:27331
    regions: [east, west]
  - name: edge-2
    role: edge
    site: b
    address: localhost:27132
    admin_address: localhost:27232
    public_address: localhost:27332
    regions: [east, west]
  - name: pop-agent-1
    role: pop-agent
    site: a
    address: localhost:27141
    admin_address: localhost:27241
    public_address: localhost:27341
    pops: [alpha-east, cobalt-east, bravo-west]
    standby_pops: [bravo-east, alpha-west]
  - name: pop-agent-2
    role: pop-agent
    site: b
    address: localhost:27142
    admin_address: localhost:27242
    public_address: localhost:27342
    pops: [bravo-east, alpha-west]
    standby_pops: [alpha-east, cobalt-east, bravo-west]
