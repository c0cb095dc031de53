# promtool test rules deploy/prometheus/alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: one cut-off ledger raises no alarm about the others
    interval: 15s
    input_series:
      - {series: 'steer_findings{instance="a", kind="ledger_leaderless"}', values: 1x10}
      - {series: 'steer_findings{instance="b", kind="ledger_leaderless"}', values: 0x10}
      - {series: 'steer_node_silent{instance="a", node="edge-1", role="edge"}', values: 1x10}
      - {series: 'steer_node_silent{instance="b", node="edge-1", role="edge"}', values: 0x10}
      - {series: 'steer_node_silent{instance="a", node="edge-2", role="edge"}', values: 1x10}
      - {series: 'steer_node_silent{instance="b", node="edge-2", role="edge"}', values: 1x10}
    alert_rule_test:
      - {eval_time: 2m, alertname: SteerLedgerLeaderless, exp_alerts: []}
      - eval_time: 2m
        alertname: SteerNodeSilent
        exp_alerts:
          - exp_labels: {severity: ticket, node: edge-2, role: edge}
            exp_annotations: {summary: "No ledger receives the status of edge-2."}
  - name: the loss of every ledger raises an alarm
    interval: 15s
    input_series:
      - {series: 'steer_ready{instance="edge"}', values: 1x10}
    alert_rule_test:
      - eval_time: 1m
        alertname: SteerLedgerLeaderless
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The ledger has no leader, or no ledger can be scraped."}
  - name: the loss of every edge pages, and a missed scrape does not delay that
    interval: 5s
    input_series:
      - {series: 'steer_findings{instance="a", kind="status_unknown"}', values: 1 1 1 stale 1 1 1}
    alert_rule_test:
      - eval_time: 30s
        alertname: SteerStatusUnknown
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "No ledger knows the whole audience, PoPs, shards and spend."}
  - name: rejected joins and a certificate with an hour left page
    interval: 5s
    input_series:
      - {series: 'steer_findings{instance="a", kind="joins_rejected"}', values: 1x10}
      - {series: 'steer_certificate_expiry_timestamp_seconds{instance="edge"}', values: 3600x10}
    alert_rule_test:
      - eval_time: 30s
        alertname: SteerJoinsRejected
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "An edge answers most requests for a session with an error."}
      - eval_time: 30s
        alertname: SteerCertificateAboutToExpire
        exp_alerts:
          - exp_labels: {severity: page, instance: edge}
            exp_annotations: {summary: "A certificate of edge expires within a day."}
  - name: with scrapes 60 s apart, a finding pages and a healthy ledger does not
    interval: 20s
    input_series:
      - {series: 'steer_findings{instance="a", kind="cap_exceeded"}', values: _ 1 _ _ 1 _ _ 1 _ _ 1 _}
      - {series: 'steer_findings{instance="a", kind="ledger_leaderless"}', values: _ 0 _ _ 0 _ _ 0 _ _ 0 _}
      - {series: 'steer_ready{instance="edge"}', values: _ 0 _ _ 0 _ _ 0 _ _ 0 _ _ 0 _ _ 0 _ _ 0 _}
    alert_rule_test:
      - {eval_time: 3m, alertname: SteerLedgerLeaderless, exp_alerts: []}
      - eval_time: 3m
        alertname: SteerCapExceeded
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The cap will be or was exceeded by players that escape every limit."}
      - eval_time: 6m
        alertname: SteerNodeNotReady
        exp_alerts:
          - exp_labels: {severity: ticket, instance: edge}
            exp_annotations: {summary: "edge is running, but cannot do its job."}
  - name: a dead ledger's last value hides no finding of the others
    interval: 15s
    input_series:
      - {series: 'steer_findings{instance="a", kind="ledger_leaderless"}', values: 0 stale}
      - {series: 'steer_findings{instance="b", kind="ledger_leaderless"}', values: 0 1x10}
    alert_rule_test:
      - eval_time: 1m
        alertname: SteerLedgerLeaderless
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: "The ledger has no leader, or no ledger can be scraped."}
