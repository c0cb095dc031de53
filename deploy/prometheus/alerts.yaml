# Alert rules for one deployment. Each alert has an entry of the same name in docs/runbook.md.
# Every ledger exports the series about the whole deployment. A rule uses min where one cut-off ledger would be wrong.
# last_over_time bridges two missed scrapes at an interval of 5 s, which would otherwise restart a rule's `for`.
groups:
  - name: steer
    rules:
      - alert: SteerViewersStalling
        expr: max(last_over_time(steer_findings{kind="stalls"}[15s])) > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Over 1% of a region's viewers are stalled."}
      - alert: SteerPopImpaired
        expr: max by (pop, provider) (last_over_time(steer_pop_impaired[15s])) > 0
        for: 30s
        labels: {severity: ticket}
        annotations: {summary: "PoP {{ $labels.pop }} is degraded or silent, and is not drained."}
      - alert: SteerPeeringImpaired
        expr: max(last_over_time(steer_findings{kind="peering"}[15s])) > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "A provider is slow or fails for some ISPs."}
      - alert: SteerJoinersWaiting
        expr: max(last_over_time(steer_findings{kind="joiners_waiting"}[15s])) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Over 1% of the audience is waiting for headroom or budget."}
      - alert: SteerJoinsRejected
        expr: max(last_over_time(steer_findings{kind="joins_rejected"}[15s])) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "An edge answers most requests for a session with an error."}
      - alert: SteerMeterDoubtful
        expr: max(last_over_time(steer_findings{kind="meter_doubtful"}[15s])) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "A PoP's byte counter fell, jumped or is stuck."}
      - alert: SteerBudgetAtRisk
        expr: max(last_over_time(steer_budget_forecast_dollars[15s])) > 1.02 * max(last_over_time(steer_budget_target_dollars[15s]))
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The forecast spend is above the target."}
      - alert: SteerCapPending
        expr: max(last_over_time(steer_findings{kind="cap_pending"}[15s])) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The cap is below what the window has committed."}
      - alert: SteerCapExceeded
        expr: max(last_over_time(steer_findings{kind="cap_exceeded"}[15s])) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The cap will be or was exceeded by players that escape every limit."}
      - alert: SteerUncontrolledSpend
        expr: max(last_over_time(steer_findings{kind="uncontrolled_spend"}[15s])) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Sessions that take no directive are close to the cap, or above it."}
      - alert: SteerLedgerLeaderless
        expr: min(last_over_time(steer_findings{kind="ledger_leaderless"}[15s])) > 0 or absent_over_time(steer_findings[15s])
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The ledger has no leader, or no ledger can be scraped."}
      - alert: SteerShardLeaderless
        expr: min(last_over_time(steer_findings{kind="shard_leaderless"}[15s])) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "A shard has no leader."}
      - alert: SteerStatusUnknown
        expr: min(last_over_time(steer_findings{kind="status_unknown"}[15s])) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No ledger knows the whole audience, PoPs, shards and spend."}
      - alert: SteerDiskSlow
        expr: max(last_over_time(steer_findings{kind="disk_slow"}[15s])) > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "A controller's or ledger's disk is slow to sync."}
      - alert: SteerDiskFilling
        expr: max(last_over_time(steer_findings{kind="disk_filling"}[15s])) > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "A data directory's disk has less than 10% free."}
      - alert: SteerHalted
        expr: max(steer_findings{kind="halted"}) > 0
        labels: {severity: page}
        annotations: {summary: "A shard or the ledger has found that its log was rolled back."}
      - alert: SteerTelemetryStale
        expr: max(last_over_time(steer_findings{kind="telemetry_stale"}[15s])) > 0 or max(last_over_time(steer_edge_stale_shards[15s])) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Cohorts hold their last decision, for lack of fresh telemetry or batches."}
      - alert: SteerTelemetryLost
        expr: max(last_over_time(steer_findings{kind="telemetry_lost"}[15s])) > 0
        for: 15s
        labels: {severity: ticket}
        annotations: {summary: "Over 5% of a region's viewers send no measurements, or late ones."}
      - alert: SteerRemovalPending
        expr: max(last_over_time(steer_findings{kind="removal_pending"}[15s])) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "A removed controller or ledger is still a member of a Raft group, and its certificate is still valid."}
      - alert: SteerStandbyMissing
        expr: max(last_over_time(steer_findings{kind="standby_missing"}[15s])) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "PoPs have no standby pop-agent that could take over."}
      - alert: SteerBudgetUnconfirmed
        expr: max(last_over_time(steer_findings{kind="budget_unconfirmed"}[15s])) > 0 or min(last_over_time(steer_edge_budget_confirmed[15s])) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "A shard or an edge cannot reach the ledger's leader."}
      - alert: SteerNodeSilent
        expr: min by (node, role) (last_over_time(steer_node_silent[15s])) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "No ledger receives the status of {{ $labels.node }}."}
      - alert: SteerNodeRestarting
        expr: max(steer_findings{kind="node_restarting"}) > 0
        labels: {severity: ticket}
        annotations: {summary: "A node has started four times in five minutes."}
      - alert: SteerNodeNotReady
        expr: last_over_time(steer_ready[15s]) == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is running, but cannot do its job."}
      - alert: SteerFilesNotLoaded
        expr: max(last_over_time(steer_findings{kind="files_not_loaded"}[15s])) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "A node cannot load a secret or an MMDB file."}
      - alert: SteerClockSkew
        expr: last_over_time(steer_peers_out_of_step[15s]) > 0 or abs(last_over_time(steer_clock_error_seconds[15s])) > 0.1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The clock of {{ $labels.instance }} disagrees with its peers or its system clock."}
      - alert: SteerSettingsDiverged
        expr: max(last_over_time(steer_settings_version[15s])) > min(last_over_time(steer_settings_version[15s]))
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Nodes run different settings versions."}
      - alert: SteerFrozen
        expr: max(last_over_time(steer_edge_frozen[15s])) > 0
        for: 10m
        labels: {severity: page}
        annotations: {summary: "Steering has been frozen for ten minutes."}
      - alert: SteerCertificateExpiring
        expr: steer_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: ticket}
        annotations: {summary: "A certificate of {{ $labels.instance }} expires within 14 days."}
      - alert: SteerCertificateAboutToExpire
        expr: steer_certificate_expiry_timestamp_seconds - time() < 86400
        labels: {severity: page}
        annotations: {summary: "A certificate of {{ $labels.instance }} expires within a day."}
