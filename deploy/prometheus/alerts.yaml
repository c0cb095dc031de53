# Alert rules for one deployment. Each alert has an entry of the same name in docs/runbook.md.
# Every ledger exports the series about the whole deployment. A rule uses min where one cut-off ledger would be wrong.
# The rules work at any scrape interval below Prometheus's lookback of 5 min.
groups:
  - name: steer
    rules:
      # Each of these is a metric's present value. For 15 s it bridges a failed scrape, which would restart a rule's `for`.
      - {record: 'steer:findings', expr: 'steer_findings or last_over_time(steer_findings[15s])'}
      - {record: 'steer:pop_impaired', expr: 'steer_pop_impaired or last_over_time(steer_pop_impaired[15s])'}
      - {record: 'steer:budget_forecast_dollars', expr: 'steer_budget_forecast_dollars or last_over_time(steer_budget_forecast_dollars[15s])'}
      - {record: 'steer:budget_target_dollars', expr: 'steer_budget_target_dollars or last_over_time(steer_budget_target_dollars[15s])'}
      - {record: 'steer:edge_stale_shards', expr: 'steer_edge_stale_shards or last_over_time(steer_edge_stale_shards[15s])'}
      - {record: 'steer:edge_budget_confirmed', expr: 'steer_edge_budget_confirmed or last_over_time(steer_edge_budget_confirmed[15s])'}
      - {record: 'steer:node_silent', expr: 'steer_node_silent or last_over_time(steer_node_silent[15s])'}
      - {record: 'steer:ready', expr: 'steer_ready or last_over_time(steer_ready[15s])'}
      - {record: 'steer:peers_out_of_step', expr: 'steer_peers_out_of_step or last_over_time(steer_peers_out_of_step[15s])'}
      - {record: 'steer:clock_error_seconds', expr: 'steer_clock_error_seconds or last_over_time(steer_clock_error_seconds[15s])'}
      - {record: 'steer:settings_version', expr: 'steer_settings_version or last_over_time(steer_settings_version[15s])'}
      - {record: 'steer:edge_frozen', expr: 'steer_edge_frozen or last_over_time(steer_edge_frozen[15s])'}
      - alert: SteerViewersStalling
        expr: max(steer:findings{kind="stalls"}) > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "Over 1% of a region's viewers are stalled."}
      - alert: SteerPopImpaired
        expr: max by (pop, provider) (steer:pop_impaired) > 0
        for: 30s
        labels: {severity: ticket}
        annotations: {summary: "PoP {{ $labels.pop }} is degraded or silent, and is not drained."}
      - alert: SteerPeeringImpaired
        expr: max(steer:findings{kind="peering"}) > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "A provider is slow or fails for some ISPs."}
      - alert: SteerJoinersWaiting
        expr: max(steer:findings{kind="joiners_waiting"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Over 1% of the audience is waiting for headroom or budget."}
      - alert: SteerJoinsRejected
        expr: max(steer:findings{kind="joins_rejected"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "An edge answers most requests for a session with an error."}
      - alert: SteerEdgeFull
        expr: max(steer:findings{kind="edge_full"}) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "An edge is at its limit of connections."}
      - alert: SteerPlaylistsUnshared
        expr: max(steer:findings{kind="playlists_unshared"}) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "An edge cannot read or rewrite a packager's playlist."}
      - alert: SteerMeterDoubtful
        expr: max(steer:findings{kind="meter_doubtful"}) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "A PoP's byte counter fell, jumped or is stuck."}
      - alert: SteerBudgetAtRisk
        expr: max(steer:budget_forecast_dollars) > 1.02 * max(steer:budget_target_dollars)
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The forecast spend is above the target."}
      - alert: SteerCapPending
        expr: max(steer:findings{kind="cap_pending"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The cap is below what the window has committed."}
      - alert: SteerCapExceeded
        expr: max(steer:findings{kind="cap_exceeded"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The cap will be or was exceeded by players that escape every limit."}
      - alert: SteerUncontrolledSpend
        expr: max(steer:findings{kind="uncontrolled_spend"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "Sessions that take no directive are close to the cap, or above it."}
      - alert: SteerLedgerLeaderless
        expr: min(steer:findings{kind="ledger_leaderless"}) > 0 or absent(steer:findings)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "The ledger has no leader, or no ledger can be scraped."}
      - alert: SteerShardLeaderless
        expr: min(steer:findings{kind="shard_leaderless"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "A shard has no leader."}
      - alert: SteerStatusUnknown
        expr: min(steer:findings{kind="status_unknown"}) > 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No ledger knows the whole audience, PoPs, shards and spend."}
      - alert: SteerDiskSlow
        expr: max(steer:findings{kind="disk_slow"}) > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "A controller's or ledger's disk is slow to sync."}
      - alert: SteerDiskFilling
        expr: max(steer:findings{kind="disk_filling"}) > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "A data directory's disk has less than 10% free."}
      - alert: SteerHalted
        expr: max(steer_findings{kind="halted"}) > 0
        labels: {severity: page}
        annotations: {summary: "A shard or the ledger has found that its log was rolled back."}
      - alert: SteerTelemetryStale
        expr: max(steer:findings{kind="telemetry_stale"}) > 0 or max(steer:edge_stale_shards) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Cohorts hold their last decision, for lack of fresh telemetry or batches."}
      - alert: SteerTelemetryLost
        expr: max(steer:findings{kind="telemetry_lost"}) > 0
        for: 15s
        labels: {severity: ticket}
        annotations: {summary: "Over 5% of a region's viewers send no measurements, or late ones."}
      - alert: SteerRemovalPending
        expr: max(steer:findings{kind="removal_pending"}) > 0
        for: 30m
        labels: {severity: ticket}
        annotations: {summary: "A removed controller or ledger is still a member of a Raft group, and its certificate is still valid."}
      - alert: SteerRestartUnsafe
        expr: min(steer:findings{kind="restart_unsafe"}) > 0
        for: 2m
        labels: {severity: page}
        annotations: {summary: "One more restart of a controller or ledger would stop a Raft group."}
      - alert: SteerStandbyMissing
        expr: max(steer:findings{kind="standby_missing"}) > 0
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "PoPs have no standby pop-agent that could take over."}
      - alert: SteerBudgetUnconfirmed
        expr: max(steer:findings{kind="budget_unconfirmed"}) > 0 or min(steer:edge_budget_confirmed) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "A shard or an edge cannot reach the ledger's leader."}
      - alert: SteerNodeSilent
        expr: min by (node, role) (steer:node_silent) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "No ledger receives the status of {{ $labels.node }}."}
      - alert: SteerNodeRestarting
        expr: max(steer_findings{kind="node_restarting"}) > 0
        labels: {severity: ticket}
        annotations: {summary: "A node has started four times in five minutes."}
      - alert: SteerNodeNotReady
        expr: steer:ready == 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} is running, but cannot do its job."}
      - alert: SteerFilesNotLoaded
        expr: max(steer:findings{kind="files_not_loaded"}) > 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "A node cannot load a secret or an MMDB file."}
      - alert: SteerClockSkew
        expr: steer:peers_out_of_step > 0 or abs(steer:clock_error_seconds) > 0.1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "The clock of {{ $labels.instance }} disagrees with its peers or its system clock."}
      - alert: SteerSettingsDiverged
        expr: max(steer:settings_version) > min(steer:settings_version)
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "Nodes run different settings versions."}
      - alert: SteerFrozen
        expr: max(steer:edge_frozen) > 0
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
