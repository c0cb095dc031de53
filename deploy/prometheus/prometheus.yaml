# Scrapes the nodes of deploy/example.yaml. Start Prometheus with this file, alerts.yaml and secrets/ in one directory.
# For addresses that are not on a loopback host, add `scheme: https` and `tls_config: {ca_file: secrets/trusted.pem}`.
global: {scrape_interval: 5s, evaluation_interval: 5s}
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: steer
    authorization: {credentials_file: secrets/tokens/read-only}
    static_configs:
      - targets: ["localhost:7201", "localhost:7202", "localhost:7203", "localhost:7204", "localhost:7205",
                  "localhost:7211", "localhost:7212", "localhost:7213", "localhost:7214", "localhost:7215",
                  "localhost:7221", "localhost:7222", "localhost:7231", "localhost:7232", "localhost:7241", "localhost:7242"]
