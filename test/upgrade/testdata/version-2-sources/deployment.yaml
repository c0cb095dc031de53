ladder_kbps: [365, 730, 1100, 2000, 3000]
budget: {window: 1h, origin: 2027-01-10T16:16:12Z, cap_dollars: 120}
providers:
  - {name: alpha, tier: standard, price_per_gb: 1}
regions: [{name: metered}, {name: unmetered}, {name: stuck}, {name: retired}, {name: logged}]
isps: [other]
device_classes: [{name: tv, max_kbps: 3000}]
pops:
  - {name: metered, provider: alpha, region: metered, base_url: "https://metered.example/"}
  - {name: unmetered, provider: alpha, region: unmetered, base_url: "https://unmetered.example/", capacity_kbps: 9000000, headroom: 500}
  - {name: stuck, provider: alpha, region: stuck, base_url: "https://stuck.example/"}
  - {name: retired, provider: alpha, region: retired, base_url: "https://retired.example/", capacity_kbps: 9000000, headroom: 500, retired: true}
  - {name: logged, provider: alpha, region: logged, base_url: "https://logged.example/", capacity_kbps: 9000000, headroom: 500}
  - {name: successor, provider: alpha, region: retired, base_url: "https://successor.example/"}
replica_count: 1
nodes:
  - {name: ledger-1, role: ledger, site: a, address: "localhost:27101", admin_address: "localhost:27201"}
  - {name: controller-1, role: controller, site: a, address: "localhost:27111", admin_address: "localhost:27211"}
  - {name: aggregator-1, role: aggregator, site: a, address: "localhost:27121", admin_address: "localhost:27221"}
  - {name: edge-1, role: edge, site: a, address: "localhost:27131", admin_address: "localhost:27231", public_address: "localhost:27331", regions: [metered, unmetered, stuck, retired, logged]}
  - {name: edge-2, role: edge, site: a, address: "localhost:27132", admin_address: "localhost:27232", public_address: "localhost:27332", regions: [metered, unmetered, stuck, retired, logged]}
  - {name: pop-agent-1, role: pop-agent, site: a, address: "localhost:27141", admin_address: "localhost:27241", public_address: "localhost:27341", pops: [metered, unmetered, stuck, retired, logged, successor]}
