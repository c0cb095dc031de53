components:
  schemas:
    Audience:
      additionalProperties: false
      properties:
        bitrate_viewer_count:
          description: The sample size of mean_bitrate_kbps.
          format: int64
          type: integer
        coverage:
          $ref: "#/components/schemas/Coverage"
          description: Of the figures about viewers. Its sources are edges.
        dollars_per_hour:
          description: Bitrate x price, absent without a mean bitrate; the bill also includes abandoned downloads.
          format: double
          type: number
        mean_bitrate_kbps:
          description: Of the playing viewers that report a bitrate. Absent if there is none.
          format: double
          type: number
        missing_count:
          description: Further viewers that recently fell silent together, and may be watching without an edge. An estimate for a PoP.
          format: int64
          type: integer
        passive_count:
          description: The viewers whose players take no directive.
          format: int64
          type: integer
        premium_share:
          format: double
          type: number
        stall_ratio:
          format: double
          type: number
        stalled_count:
          format: int64
          type: integer
        unmeasured_share:
          description: The share of viewers whose recent reports had no measurement, or only ones that were 4 s late.
          format: double
          type: number
        viewer_count:
          format: int64
          type: integer
      required:
        - coverage
      type: object
    BitrateChange:
      additionalProperties: false
      properties:
        baseline_seconds:
          description: The time that before_kbps covers.
          format: int64
          type: integer
        before_kbps:
          format: double
          type: number
        during_kbps:
          format: double
          type: number
        variation_kbps:
          description: The standard deviation of the mean before the fault. A smaller change shows no effect.
          format: double
          type: number
        viewer_count:
          description: The sample size.
          format: int64
          type: integer
      required:
        - before_kbps
        - during_kbps
        - variation_kbps
        - viewer_count
        - baseline_seconds
      type: object
    Breakdown:
      additionalProperties: false
      properties:
        cohorts:
          description: "The worst 50: by stalled viewers, then by low bitrate."
          items:
            $ref: "#/components/schemas/Group"
          type:
            - array
            - "null"
        pops:
          items:
            $ref: "#/components/schemas/Group"
          type:
            - array
            - "null"
        silent_edges:
          items:
            type: string
          type:
            - array
            - "null"
        total:
          $ref: "#/components/schemas/Audience"
      required:
        - total
        - pops
        - cohorts
        - silent_edges
      type: object
    Budget:
      additionalProperties: false
      properties:
        cap_dollars:
          format: double
          type: number
        committed_dollars:
          description: The spend so far, plus the shards' slices and the audience's floors and manifests until the window's end.
          format: double
          type: number
        coverage:
          $ref: "#/components/schemas/Coverage"
          description: Of the spend. If it is partial, a bound stands in for the missing sources.
        enforced_viewer_count:
          description: The viewers that a module or a gate limits. Their spend is paid in advance.
          format: int64
          type: integer
        estimated_dollars:
          description: The part of spent_dollars that no meter confirms.
          format: double
          type: number
        forecast_dollars:
          description: The expected bill at the window's end. It is below spent_dollars if the meters are expected to confirm less than that.
          format: double
          type: number
        is_cap_pending:
          description: The cap was lowered, or a cost has risen, so that committed_dollars or lowest_cap_dollars exceeds the cap.
          type: boolean
        leader:
          description: Empty if no leader reports to this ledger.
          type: string
        level_kbps:
          description: The bitrate that the spend price allows on the cheapest provider.
          format: double
          type: number
        lowest_cap_dollars:
          description: The lowest cap that would not be pending. It falls as credit expires unused.
          format: double
          type: number
        manifest_viewer_count:
          description: The viewers that only their manifests limit, with an estimate of those that do not report. Their spend is reserved as it is measured.
          format: int64
          type: integer
        next_cap_dollars:
          description: The cap of the next window.
          format: double
          type: number
        overhead_dollars:
          description: "Reserved beside committed_dollars: a forecast of what players will spend in this window without a seat or credit."
          format: double
          type: number
        spent_dollars:
          description: Metered, plus a bound for what the meters have not reported yet.
          format: double
          type: number
        target_dollars:
          format: double
          type: number
        window_end:
          format: date-time
          type: string
        window_start:
          format: date-time
          type: string
      required:
        - coverage
        - window_start
        - window_end
        - cap_dollars
        - target_dollars
        - next_cap_dollars
        - is_cap_pending
        - leader
      type: object
    Caller:
      additionalProperties: false
      properties:
        credential:
          description: The token's kind, and the first 8 digits of its SHA-256 digest.
          pattern: ^[ -~]{0,200}$
          type: string
        source_address:
          description: In the form 'A via B', only B was observed, and B named A.
          pattern: ^[ -~]{0,200}$
          type: string
      type: object
    CapRequest:
      additionalProperties: false
      properties:
        author:
          type: string
        cap_dollars:
          format: double
          type: number
        dry_run:
          description: Validate and estimate the change, and commit nothing.
          type: boolean
        from_next_window:
          type: boolean
        if_version:
          description: Refuse the change with 409 unless this is the newest version. It lets a file revert earlier changes.
          format: int64
          minimum: 0
          type: integer
        reason:
          type: string
        target_dollars:
          description: The default keeps the target's share of the cap. 0 means the cap.
          format: double
          type: number
      required:
        - cap_dollars
        - author
        - reason
      type: object
    ChangeResult:
      additionalProperties: false
      properties:
        changes:
          items:
            type: string
          type:
            - array
            - "null"
        impact:
          $ref: "#/components/schemas/Impact"
          description: Present in a dry run.
        is_committed:
          description: False for a dry run, and for a change that changes nothing.
          type: boolean
        notes:
          items:
            type: string
          type:
            - array
            - "null"
        pending_cap:
          $ref: "#/components/schemas/PendingCap"
          description: Present if the cap is below the lowest that the window can meet.
        version:
          description: The version in force. A new override has it as its ID.
          format: int64
          minimum: 0
          type: integer
      required:
        - is_committed
        - version
        - changes
        - notes
      type: object
    ChannelSpendRow:
      additionalProperties: false
      properties:
        channel:
          type: string
        dollars:
          description: The viewers' billed bitrates x price. Meters know no channel, so only a single one has their spend.
          format: double
          type: number
        window_end:
          format: date-time
          type: string
        window_start:
          format: date-time
          type: string
      required:
        - window_start
        - window_end
        - channel
        - dollars
      type: object
    Cluster:
      additionalProperties: false
      properties:
        audience:
          $ref: "#/components/schemas/Audience"
        budget:
          $ref: "#/components/schemas/Budget"
        canary_share:
          format: double
          type: number
        channels:
          items:
            $ref: "#/components/schemas/Group"
          type:
            - array
            - "null"
        comparison:
          $ref: "#/components/schemas/Comparison"
          description: Present in the modes canary and shadow.
        contracts:
          description: The providers with a commitment or a minimum share.
          items:
            $ref: "#/components/schemas/Contract"
          type:
            - array
            - "null"
        earlier_comparisons:
          description: Those of earlier modes and canary shares, newest first.
          items:
            $ref: "#/components/schemas/Comparison"
          type:
            - array
            - "null"
        findings:
          description: Open findings, most severe first, then recently resolved ones.
          items:
            $ref: "#/components/schemas/Finding"
          type:
            - array
            - "null"
        freeze:
          $ref: "#/components/schemas/Freeze"
        is_partial:
          description: Some edges are silent, so audience figures may be too low.
          type: boolean
        isps:
          items:
            type: string
          type:
            - array
            - "null"
        late_audiences:
          description: By provider, until its next late log is a minute overdue.
          items:
            $ref: "#/components/schemas/LateAudience"
          type:
            - array
            - "null"
        may_be_superseded:
          description: No edge, aggregator or pop-agent reports to the source or its peers. The settings, mode, freeze, caps and overrides are their last ones, and may not be in force.
          type: boolean
        mode:
          type: string
        moves:
          description: The largest flows between PoPs.
          items:
            $ref: "#/components/schemas/Move"
          type:
            - array
            - "null"
        moves_per_second:
          format: double
          type: number
        nodes:
          items:
            $ref: "#/components/schemas/Node"
          type:
            - array
            - "null"
        overrides:
          items:
            $ref: "#/components/schemas/Override"
          type:
            - array
            - "null"
        pops:
          items:
            $ref: "#/components/schemas/Pop"
          type:
            - array
            - "null"
        regions:
          items:
            $ref: "#/components/schemas/Group"
          type:
            - array
            - "null"
        settings_version:
          format: int64
          minimum: 0
          type: integer
        shards:
          items:
            $ref: "#/components/schemas/Shard"
          type:
            - array
            - "null"
        source:
          description: The ledger that built this view.
          type: string
        time:
          format: date-time
          type: string
        waiting_count:
          description: Joiners that have no path yet. Across edges, it has a standard deviation of 3%.
          format: int64
          type: integer
        worst_cohorts:
          description: By stalled viewers, then by low bitrate. Each edge adds its own worst 32 only.
          items:
            $ref: "#/components/schemas/Group"
          type:
            - array
            - "null"
      required:
        - time
        - source
        - settings_version
        - mode
        - canary_share
        - freeze
        - findings
        - audience
        - is_partial
        - budget
        - regions
        - channels
        - pops
        - worst_cohorts
        - moves
        - overrides
        - nodes
        - shards
        - isps
      type: object
    Comparison:
      additionalProperties: false
      properties:
        canary_share:
          format: double
          type: number
        change_rank:
          description: Is higher after each change of mode or share.
          format: int64
          type: integer
        edge_coverage:
          description: The mean share of the edges that reported during the period.
          format: double
          type: number
        figures:
          description: Absent in a period of an earlier release.
          items:
            $ref: "#/components/schemas/Figure"
          type:
            - array
            - "null"
        is_finished:
          type: boolean
        mode:
          type: string
        since:
          format: date-time
          type: string
        steered:
          $ref: "#/components/schemas/Outcome"
        unsteered:
          $ref: "#/components/schemas/Outcome"
        until:
          format: date-time
          type: string
      required:
        - mode
        - canary_share
        - since
        - until
        - is_finished
        - steered
        - unsteered
      type: object
    Contract:
      additionalProperties: false
      properties:
        commitment_gb:
          format: double
          type: number
        current_share:
          description: Its part of the present bitrate of the viewers that report.
          format: double
          type: number
        min_share:
          format: double
          type: number
        month_gb:
          description: What the meters and logs show so far.
          format: double
          type: number
        month_share:
          description: The provider's part of all providers' bytes.
          format: double
          type: number
        month_start:
          format: date-time
          type: string
        provider:
          type: string
        yields_to:
          description: Present while both shares stay below min_share. headroom includes the capacity and max_rate_kbps.
          enum:
            - health
            - override
            - cap
            - headroom
          type: string
      required:
        - provider
        - month_start
        - month_gb
        - month_share
        - current_share
      type: object
    Coverage:
      additionalProperties: false
      properties:
        as_of:
          description: The time of the oldest data in the figures or, if they are unknown, of the last data.
          format: date-time
          type: string
        reporting_count:
          description: The number of sources with a complete status of the last 4 s.
          format: int64
          type: integer
        source_count:
          description: The number of nodes on which the figures depend.
          format: int64
          type: integer
        state:
          description: Unknown figures are omitted, and stale ones are those of as_of.
          enum:
            - live
            - partial
            - stale
            - unknown
          type: string
      required:
        - state
        - reporting_count
        - source_count
      type: object
    Decision:
      additionalProperties: false
      properties:
        digest:
          type: string
        epoch:
          format: int64
          minimum: 0
          type: integer
        is_budget_confirmed:
          type: boolean
        is_hold:
          description: The decision was made without fresh telemetry.
          type: boolean
        issued_at:
          description: Absent if that part of the log has been pruned, and for the default.
          format: date-time
          type: string
        paths:
          description: In fallback order.
          items:
            $ref: "#/components/schemas/Path"
          type:
            - array
            - "null"
        reasons:
          description: "The planner's figures: prices, the limit that bound it and the runner-up."
          items:
            type: string
          type:
            - array
            - "null"
        sequence:
          description: 0 for the default of a cohort without a decision.
          format: int64
          minimum: 0
          type: integer
        telemetry_age_ms:
          description: The age of the oldest measurement used; 0 for a hold.
          format: int64
          type: integer
      required:
        - epoch
        - sequence
        - digest
        - is_hold
        - telemetry_age_ms
        - is_budget_confirmed
        - paths
        - reasons
      type: object
    EdgeAudience:
      additionalProperties: false
      properties:
        cohorts:
          items:
            $ref: "#/components/schemas/Headcount"
          type:
            - array
            - "null"
        pops:
          items:
            $ref: "#/components/schemas/Headcount"
          type:
            - array
            - "null"
      required:
        - pops
        - cohorts
      type: object
    Effect:
      additionalProperties: false
      properties:
        high_rate_change:
          format: int64
          type: integer
        limited_count:
          format: int64
          type: integer
        low_rate_change:
          format: int64
          type: integer
        moved_count:
          format: int64
          type: integer
        unforced_count:
          format: int64
          type: integer
        unknown_bitrate_count:
          format: int64
          type: integer
      required:
        - moved_count
        - limited_count
        - low_rate_change
        - high_rate_change
      type: object
    Effects:
      additionalProperties: false
      properties:
        bitrate:
          $ref: "#/components/schemas/BitrateChange"
          description: Of the impaired ISPs' viewers, if the cause is theirs. Absent if too few players reported one before or during the incident.
        bitrate_lost_kbps:
          description: The mean bitrate before the incident, less that during it.
          format: double
          type: number
        extra_dollars:
          description: The spend above the earlier rate per viewer. Negative if less was spent. Absent if no player reported a bitrate.
          format: double
          type: number
        is_partial:
          description: Some edges did not report for some of the time, so the sums may be too low.
          type: boolean
        moved_count:
          format: int64
          type: integer
        refused_count:
          description: Joiners that had to wait for a path.
          format: int64
          type: integer
        stalled_seconds:
          description: Summed over viewers.
          format: double
          type: number
      required:
        - is_partial
        - moved_count
        - refused_count
        - stalled_seconds
      type: object
    EffectsRequest:
      additionalProperties: false
      properties:
        current:
          contentEncoding: base64
          description: A Settings message of proto/operator.proto.
          type: string
        next:
          contentEncoding: base64
          description: A Settings message of proto/operator.proto.
          type: string
        saved_share:
          description: The share of the current spend rate that a lower cap or target does not pay for.
          format: double
          type: number
      required:
        - current
        - next
      type: object
    Entry:
      additionalProperties: false
      properties:
        bitrate:
          $ref: "#/components/schemas/BitrateChange"
          description: That of an ISP's viewers. Absent if their earlier bitrate is unknown.
        kind:
          type: string
        missing_count:
          description: That of a PoP when its fault began.
          format: int64
          type: integer
        name:
          type: string
        region:
          description: Absent unless the member is a PoP, an ISP or a region.
          type: string
        resolved_at:
          format: date-time
          type: string
        severity:
          description: That of the finding, while the entry is open.
          type: string
        since:
          format: date-time
          type: string
        subject:
          type: string
        text:
          description: That of the finding, while the entry is open.
          type: string
        viewer_count:
          description: The viewers of an ISP in the region when its trouble began.
          format: int64
          type: integer
      required:
        - kind
        - name
        - since
      type: object
    ErrorDetail:
      additionalProperties: false
      properties:
        location:
          description: Where the error occurred, e.g. 'body.items[3].tags' or 'path.thing-id'
          type: string
        message:
          description: Error message text
          type: string
        value:
          description: The value at the given location
      type: object
    ErrorModel:
      additionalProperties: false
      properties:
        detail:
          description: A human-readable explanation specific to this occurrence of the problem.
          examples:
            - Property foo is required but is missing.
          type: string
        errors:
          description: Optional list of individual error details
          items:
            $ref: "#/components/schemas/ErrorDetail"
          type:
            - array
            - "null"
        instance:
          description: A URI reference that identifies the specific occurrence of the problem.
          examples:
            - https://example.com/error-log/abc123
          format: uri
          type: string
        status:
          description: HTTP status code
          examples:
            - 400
          format: int64
          type: integer
        title:
          description: A short, human-readable summary of the problem type. This value should not change between occurrences of the error.
          examples:
            - Bad Request
          type: string
        type:
          default: about:blank
          description: A URI reference to human-readable documentation for the error.
          examples:
            - https://example.com/errors/example
          format: uri
          type: string
      type: object
    Estimate:
      additionalProperties: false
      properties:
        coverage:
          description: The share of the viewer time that edges saw for which the figure was reported.
          format: double
          type: number
        interval:
          $ref: "#/components/schemas/Interval"
          description: Absent with under 30 sessions.
        session_count:
          description: The distinct sessions that reported the figure, with a standard deviation of 3%.
          format: int64
          type: integer
      required:
        - session_count
        - coverage
      type: object
    Explanation:
      additionalProperties: false
      properties:
        cohort:
          type: string
        decisions:
          description: The decision in force, then those of the five minutes before, newest first.
          items:
            $ref: "#/components/schemas/Decision"
          type:
            - array
            - "null"
        device_max_kbps:
          description: The highest bitrate of the cohort's device class at renewed_at.
          format: int32
          minimum: 0
          type: integer
        renewed_at:
          description: The time of the last batch, which renewed the first decision.
          format: date-time
          type: string
        shard:
          format: int32
          minimum: 0
          type: integer
        shared_ceilings:
          description: On a PoP with shared playlists, these bind the players without the module, whatever the decisions say.
          items:
            $ref: "#/components/schemas/SharedCeiling"
          type:
            - array
            - "null"
      required:
        - cohort
        - shard
        - device_max_kbps
        - renewed_at
        - decisions
      type: object
    Figure:
      additionalProperties: false
      properties:
        conclusion:
          description: How the steered arm differs.
          enum:
            - lower
            - higher
            - none
          type: string
        difference:
          $ref: "#/components/schemas/Interval"
          description: Steered minus unsteered. Absent unless both have an interval.
        name:
          enum:
            - stall_ratio
            - mean_bitrate_kbps
            - dollars_per_viewer_hour
          type: string
        reason:
          description: Why there is no conclusion.
          type: string
        steered:
          $ref: "#/components/schemas/Estimate"
        unsteered:
          $ref: "#/components/schemas/Estimate"
      required:
        - name
        - steered
        - unsteered
        - conclusion
      type: object
    FilesRequest:
      additionalProperties: false
      properties:
        mmdb_files:
          items:
            type: string
          type:
            - array
            - "null"
      required:
        - mmdb_files
      type: object
    Finding:
      additionalProperties: false
      properties:
        is_suspected:
          description: The notice rests on too few measurements to name a cause. It ends, or becomes more severe.
          type: boolean
        kind:
          type: string
        members:
          description: All that the finding is or was about, each with its own times.
          items:
            $ref: "#/components/schemas/Member"
          type:
            - array
            - "null"
        resolved_at:
          format: date-time
          type: string
        severity:
          enum:
            - critical
            - warning
            - notice
          type: string
        since:
          format: date-time
          type: string
        subject:
          description: The PoP, provider, region, node or cohorts concerned; may be empty.
          type: string
        text:
          type: string
        unconfirmed_since:
          description: Present if the finding stays open because its sources stopped reporting.
          format: date-time
          type: string
      required:
        - kind
        - severity
        - subject
        - text
        - since
      type: object
    Freeze:
      additionalProperties: false
      properties:
        author:
          type: string
        changed_at:
          format: date-time
          type: string
        credential:
          description: The token's kind, and the first 8 digits of its SHA-256 digest.
          pattern: ^[ -~]{0,200}$
          type: string
        is_frozen:
          type: boolean
        reason:
          type: string
        source_address:
          description: In the form 'A via B', only B was observed, and B named A.
          pattern: ^[ -~]{0,200}$
          type: string
      required:
        - is_frozen
      type: object
    FreezeRequest:
      additionalProperties: false
      properties:
        author:
          type: string
        is_frozen:
          type: boolean
        reason:
          type: string
      required:
        - is_frozen
        - author
        - reason
      type: object
    FreezeResult:
      additionalProperties: false
      properties:
        nodes:
          items:
            $ref: "#/components/schemas/NodeResult"
          type:
            - array
            - "null"
        superseded_by:
          $ref: "#/components/schemas/Freeze"
          description: A newer, contrary order, which stays in force.
      required:
        - nodes
      type: object
    Group:
      additionalProperties: false
      properties:
        bitrate_viewer_count:
          description: The sample size of mean_bitrate_kbps.
          format: int64
          type: integer
        coverage:
          $ref: "#/components/schemas/Coverage"
          description: Of the figures about viewers. Its sources are edges.
        dollars_per_hour:
          description: Bitrate x price, absent without a mean bitrate; the bill also includes abandoned downloads.
          format: double
          type: number
        mean_bitrate_kbps:
          description: Of the playing viewers that report a bitrate. Absent if there is none.
          format: double
          type: number
        missing_count:
          description: Further viewers that recently fell silent together, and may be watching without an edge. An estimate for a PoP.
          format: int64
          type: integer
        name:
          type: string
        passive_count:
          description: The viewers whose players take no directive.
          format: int64
          type: integer
        premium_share:
          format: double
          type: number
        stall_ratio:
          format: double
          type: number
        stalled_count:
          format: int64
          type: integer
        unmeasured_share:
          description: The share of viewers whose recent reports had no measurement, or only ones that were 4 s late.
          format: double
          type: number
        viewer_count:
          format: int64
          type: integer
      required:
        - name
        - coverage
      type: object
    GroupDecision:
      additionalProperties: false
      properties:
        effective_at:
          description: It applies to the segments that are published from this time on. Absent for the sequence 0.
          format: date-time
          type: string
        epoch:
          format: int64
          minimum: 0
          type: integer
        is_limited:
          description: An operator's limit lowers a rung. Otherwise the money, the PoP's capacity or the pace of raises binds.
          type: boolean
        rungs_kbps:
          description: The rung of each group, up to the device class's highest.
          items:
            format: int32
            minimum: 0
            type: integer
          type:
            - array
            - "null"
        sequence:
          description: 0 before the first decision, when nothing limits the groups.
          format: int64
          minimum: 0
          type: integer
      required:
        - epoch
        - sequence
        - rungs_kbps
        - is_limited
      type: object
    GroupMoment:
      additionalProperties: false
      properties:
        name:
          type: string
        stall_ratio:
          format: float
          type: number
        viewer_count:
          format: int64
          type: integer
      required:
        - name
      type: object
    Headcount:
      additionalProperties: false
      properties:
        bitrate_sum_kbps:
          format: int64
          type: integer
        key:
          format: int32
          minimum: 0
          type: integer
        passive_count:
          format: int64
          type: integer
        premium_count:
          format: int64
          type: integer
        refused_count:
          format: int64
          type: integer
        spend_rate:
          format: int64
          type: integer
        stalled_count:
          format: int64
          type: integer
        unknown_bitrate_count:
          format: int64
          type: integer
        unmeasured_count:
          format: int64
          type: integer
        viewer_count:
          format: int64
          type: integer
      type: object
    Health:
      additionalProperties: false
      properties:
        node:
          type: string
      required:
        - node
      type: object
    Impact:
      additionalProperties: false
      properties:
        high_dollars_per_hour:
          description: The same for the most expensive allowed PoP. The cap still holds.
          format: double
          type: number
        limited_count:
          description: Viewers whose bitrate would fall.
          format: int64
          type: integer
        low_dollars_per_hour:
          description: The change in spend if each moved viewer gets its cheapest allowed PoP.
          format: double
          type: number
        moved_count:
          format: int64
          type: integer
        silent_edges:
          description: Edges whose viewers are not counted.
          items:
            type: string
          type:
            - array
            - "null"
        unforced_count:
          description: Passive players that cannot be moved, and viewers whose ceiling nothing enforces.
          format: int64
          type: integer
        unknown_bitrate_count:
          description: Viewers that only moved_count covers, because no viewer of their edge reports a bitrate.
          format: int64
          type: integer
      required:
        - moved_count
        - limited_count
        - low_dollars_per_hour
        - high_dollars_per_hour
        - silent_edges
      type: object
    Incident:
      additionalProperties: false
      properties:
        category:
          description: The part that failed, such as pops/alpha, pops for several providers, or control_plane. Empty if only symptoms are known.
          type: string
        cause:
          description: The kind of finding that explains the others.
          type: string
        ended_at:
          description: Absent while the incident lasts.
          format: date-time
          type: string
        entries:
          items:
            $ref: "#/components/schemas/Entry"
          type:
            - array
            - "null"
        has_majority:
          description: Most nodes reported throughout the 30 s before this record last had the incident as open.
          type: boolean
        impact:
          $ref: "#/components/schemas/ViewerImpact"
          description: Absent if the audience before the incident is unknown.
        late_viewer_count:
          description: The most passive players of the whole service that only late logs showed. The impact leaves them out.
          format: int64
          type: integer
        observed_seconds:
          description: The sum, over the seconds that confirmed it, of the share of the nodes that reported.
          format: double
          type: number
        severity:
          enum:
            - critical
            - warning
            - notice
          type: string
        source:
          description: The ledger that began this record.
          type: string
        started_at:
          format: date-time
          type: string
        summary:
          type: string
        unconfirmed_since:
          description: Present if the incident stays open because its sources stopped reporting.
          format: date-time
          type: string
        updated_at:
          format: date-time
          type: string
      required:
        - category
        - cause
        - severity
        - summary
        - started_at
        - updated_at
        - observed_seconds
        - entries
      type: object
    Interval:
      additionalProperties: false
      properties:
        high:
          format: double
          type: number
        low:
          format: double
          type: number
        value:
          format: double
          type: number
      required:
        - value
        - low
        - high
      type: object
    Invoice:
      additionalProperties: false
      properties:
        dollars:
          description: The sum of the lines, rounded to the cent.
          format: double
          type: number
        lines:
          items:
            $ref: "#/components/schemas/Line"
          type: array
        month_end:
          format: date-time
          type: string
        month_start:
          format: date-time
          type: string
        provider:
          type: string
        settings_version:
          description: A version with the last contract of the month, which applies. It is 0 before the first version.
          format: int64
          minimum: 0
          type: integer
      required:
        - provider
        - month_start
        - month_end
        - settings_version
        - lines
        - dollars
      type: object
    LateAudience:
      additionalProperties: false
      properties:
        as_of:
          description: The end of the time that the lines cover.
          format: date-time
          type: string
        delivered_kbps:
          description: The mean rate sent to a player, with audio. Absent if the lines have no bytes, or cover under 10 s.
          format: double
          type: number
        error_share:
          description: The share of the sessions with a failed request.
          format: double
          type: number
        is_partial:
          description: An edge did not report, so the figures may be too low.
          type: boolean
        provider:
          type: string
        sample_count:
          description: The number of sessions on which the figures rest.
          format: int64
          type: integer
        span_seconds:
          description: The length of that time.
          format: double
          type: number
        stall_share:
          description: The share of the sessions that reported a stall. Absent if under half report their state by CMCD.
          format: double
          type: number
        viewer_count:
          description: The mean number of players in that time.
          format: int64
          type: integer
      required:
        - provider
        - as_of
        - span_seconds
        - is_partial
        - viewer_count
        - sample_count
        - error_share
      type: object
    Line:
      additionalProperties: false
      properties:
        dollars:
          format: double
          type: number
        item:
          type: string
        quantity:
          format: double
          type: number
        unit:
          enum:
            - GB
            - requests
          type: string
      required:
        - item
        - quantity
        - unit
        - dollars
      type: object
    Member:
      additionalProperties: false
      properties:
        bitrate:
          $ref: "#/components/schemas/BitrateChange"
          description: That of an ISP's viewers. Absent if their earlier bitrate is unknown.
        name:
          type: string
        region:
          description: Absent unless the member is a PoP, an ISP or a region.
          type: string
        resolved_at:
          format: date-time
          type: string
        since:
          format: date-time
          type: string
        viewer_count:
          description: The viewers of an ISP in the region when its trouble began.
          format: int64
          type: integer
      required:
        - name
        - since
      type: object
    MinuteFile:
      additionalProperties: false
      properties:
        file:
          contentEncoding: base64
          description: The content of the minute's file. steer export converts it.
          type: string
      required:
        - file
      type: object
    MinuteIndex:
      additionalProperties: false
      properties:
        index:
          contentEncoding: base64
          description: A MinuteIndex message of proto/experience.proto.
          type: string
      required:
        - index
      type: object
    ModeRequest:
      additionalProperties: false
      properties:
        author:
          type: string
        canary_share:
          format: double
          type: number
        dry_run:
          description: Validate and estimate the change, and commit nothing.
          type: boolean
        if_version:
          description: Refuse the change with 409 unless this is the newest version. It lets a file revert earlier changes.
          format: int64
          minimum: 0
          type: integer
        mode:
          enum:
            - active
            - canary
            - shadow
          type: string
        reason:
          type: string
      required:
        - mode
        - author
        - reason
      type: object
    Moment:
      additionalProperties: false
      properties:
        cap_dollars:
          format: double
          type: number
        is_frozen:
          type: boolean
        is_partial:
          description: An edge did not report.
          type: boolean
        overrides:
          items:
            type: string
          type:
            - array
            - "null"
        pops:
          description: Those that the deployment had then.
          items:
            $ref: "#/components/schemas/PopMoment"
          type:
            - array
            - "null"
        regions:
          items:
            $ref: "#/components/schemas/GroupMoment"
          type:
            - array
            - "null"
      required:
        - is_partial
        - cap_dollars
        - is_frozen
        - overrides
        - regions
        - pops
      type: object
    Move:
      additionalProperties: false
      properties:
        from:
          type: string
        per_second:
          format: double
          type: number
        to:
          type: string
      required:
        - from
        - to
        - per_second
      type: object
    Node:
      additionalProperties: false
      properties:
        heard_at:
          format: date-time
          type: string
        is_frozen:
          type: boolean
        is_silent:
          description: The other fields of a silent node are from its last status.
          type: boolean
        led_group_count:
          description: The number of Raft groups that the node leads.
          format: int64
          type: integer
        name:
          type: string
        role:
          type: string
        settings_version:
          format: int64
          minimum: 0
          type: integer
        site:
          type: string
        started_at:
          format: date-time
          type: string
        unready_reason:
          type: string
        viewer_count:
          description: The audience of an edge.
          format: int64
          type: integer
      required:
        - name
        - role
        - site
        - is_silent
        - settings_version
        - is_frozen
        - led_group_count
        - viewer_count
      type: object
    NodeAddresses:
      additionalProperties: false
      properties:
        address:
          type: string
        admin_address:
          type: string
        name:
          type: string
      required:
        - name
        - address
        - admin_address
      type: object
    NodeFreeze:
      additionalProperties: false
      properties:
        author:
          type: string
        changed_at:
          format: date-time
          type: string
        confirmed_members:
          description: The edges of pools that have shown this node the order.
          items:
            type: string
          type:
            - array
            - "null"
        credential:
          description: The token's kind, and the first 8 digits of its SHA-256 digest.
          pattern: ^[ -~]{0,200}$
          type: string
        is_frozen:
          type: boolean
        reason:
          type: string
        source_address:
          description: In the form 'A via B', only B was observed, and B named A.
          pattern: ^[ -~]{0,200}$
          type: string
        unconfirmed_members:
          description: The other edges of pools that this node has heard in the last 15 s.
          items:
            type: string
          type:
            - array
            - "null"
      required:
        - is_frozen
      type: object
    NodeFreezeRequest:
      additionalProperties: false
      properties:
        author:
          type: string
        forwarded_for:
          $ref: "#/components/schemas/Caller"
          description: The caller on whose behalf a ledger sends the order.
        is_frozen:
          type: boolean
        ordered_at:
          description: The sender's time, which is the same for all nodes. The latest order wins.
          format: date-time
          type: string
        reason:
          type: string
      required:
        - ordered_at
        - is_frozen
        - author
        - reason
      type: object
    NodeHistory:
      additionalProperties: false
      properties:
        history:
          contentEncoding: base64
          description: A StatusHistory message of proto/history.proto.
          type: string
      required:
        - history
      type: object
    NodeLedgers:
      additionalProperties: false
      properties:
        current:
          items:
            type: string
          type:
            - array
            - "null"
        removed:
          description: The node takes no settings from these.
          items:
            type: string
          type:
            - array
            - "null"
        settings_version:
          format: int64
          minimum: 0
          type: integer
      required:
        - settings_version
        - current
        - removed
      type: object
    NodeResult:
      additionalProperties: false
      properties:
        error:
          type: string
        name:
          type: string
        role:
          type: string
      required:
        - name
        - role
      type: object
    Outcome:
      additionalProperties: false
      properties:
        bitrate_viewer_hours:
          description: The part of viewer_hours with a reported bitrate, on which the figures below rest.
          format: double
          type: number
        dollars_per_viewer_hour:
          description: Bitrate x price. Absent without mean_bitrate_kbps.
          format: double
          type: number
        mean_bitrate_kbps:
          description: Absent if the sample is under half of the playing time.
          format: double
          type: number
        mean_viewer_count:
          format: double
          type: number
        stall_ratio:
          description: Of the players that report stalls. A wait to start counts from 2 s after the join.
          format: double
          type: number
        viewer_hours:
          format: double
          type: number
      required:
        - viewer_hours
        - stall_ratio
      type: object
    Override:
      additionalProperties: false
      properties:
        author:
          type: string
        description:
          type: string
        expires_at:
          format: date-time
          type: string
        id:
          format: int64
          minimum: 0
          type: integer
        reason:
          type: string
      required:
        - id
        - description
        - author
        - reason
        - expires_at
      type: object
    OverrideRequest:
      additionalProperties: false
      properties:
        author:
          type: string
        ceiling_kbps:
          format: int32
          minimum: 0
          type: integer
        channel:
          description: Restricts a limit to one channel.
          maxLength: 100
          type: string
        cohorts:
          description: A glob of the form REGION/ISP/DEVICE. The default is all.
          maxLength: 400
          type: string
        dry_run:
          description: Validate and estimate the change, and commit nothing.
          type: boolean
        duration_seconds:
          format: int32
          minimum: 0
          type: integer
        if_version:
          description: Refuse the change with 409 unless this is the newest version. It lets a file revert earlier changes.
          format: int64
          minimum: 0
          type: integer
        kind:
          enum:
            - drain
            - forbid
            - pin
            - limit
          type: string
        pops:
          description: Globs of PoP names.
          items:
            type: string
          maxItems: 256
          type:
            - array
            - "null"
        provider:
          description: Selects all PoPs of a provider.
          type: string
        reason:
          type: string
      required:
        - kind
        - duration_seconds
        - author
        - reason
      type: object
    Path:
      additionalProperties: false
      properties:
        ceiling_kbps:
          description: The ceiling in the lease.
          format: int32
          minimum: 0
          type: integer
        departure_rate:
          description: The share of its viewers that are expected to leave each second.
          format: double
          type: number
        effective_ceiling_kbps:
          description: The lowest of ceiling_kbps, the device class's highest bitrate and the PoP's capacity price. On a PoP of shared_ceilings, it binds only the module.
          format: int32
          minimum: 0
          type: integer
        pop:
          type: string
        share:
          description: The share of joins and moves that it gets; 0 for a fallback.
          format: double
          type: number
      required:
        - pop
        - share
        - departure_rate
        - ceiling_kbps
        - effective_ceiling_kbps
      type: object
    PendingCap:
      additionalProperties: false
      properties:
        lowest_cap_dollars:
          description: The spend so far, plus the credit that the edges hold, and every viewer at the lowest rung until the window's end.
          format: double
          type: number
        spent_dollars:
          format: double
          type: number
        window_end:
          format: date-time
          type: string
      required:
        - lowest_cap_dollars
        - spent_dollars
        - window_end
      type: object
    Pop:
      additionalProperties: false
      properties:
        arrivals_per_second:
          description: Viewers that come from another PoP.
          format: double
          type: number
        bitrate_viewer_count:
          description: The sample size of mean_bitrate_kbps.
          format: int64
          type: integer
        capacity_kbps:
          format: int64
          type: integer
        coverage:
          $ref: "#/components/schemas/Coverage"
          description: Of the figures about viewers. Its sources are edges.
        cumulative_bytes:
          description: The value of that reading.
          format: int64
          type: integer
        departures_per_second:
          description: Viewers that move or fail over to another PoP.
          format: double
          type: number
        dollars_per_hour:
          description: Bitrate x price, absent without a mean bitrate; the bill also includes abandoned downloads.
          format: double
          type: number
        estimated_capacity_kbps:
          description: The capacity that the viewers' measurements imply.
          format: int64
          type: integer
        headroom:
          format: int64
          type: integer
        health:
          enum:
            - healthy
            - degraded
            - silent
            - unknown
          type: string
        is_drained:
          description: The PoP is retired, or a drain override selects it.
          type: boolean
        is_failing:
          description: Most of its viewers' requests fail or receive no bytes.
          type: boolean
        is_premium:
          type: boolean
        level_kbps:
          description: The congestion price, as the bitrate at which demand fits; 0 if all demand fits.
          format: double
          type: number
        load_kbps:
          description: Absent if the deployment declares the PoP's capacity, since such a PoP reports no load.
          format: int64
          type: integer
        logged_at:
          description: The time of the newest log line that a running edge has got.
          format: date-time
          type: string
        mean_bitrate_kbps:
          description: Of the playing viewers that report a bitrate. Absent if there is none.
          format: double
          type: number
        metered_at:
          description: The time of the newest meter reading that the PoP's pop-agent has got.
          format: date-time
          type: string
        missing_count:
          description: Further viewers that recently fell silent together, and may be watching without an edge. An estimate for a PoP.
          format: int64
          type: integer
        name:
          type: string
        passive_count:
          description: The viewers whose players take no directive.
          format: int64
          type: integer
        premium_share:
          format: double
          type: number
        provider:
          type: string
        region:
          type: string
        reported_at:
          format: date-time
          type: string
        stall_ratio:
          format: double
          type: number
        stalled_count:
          format: int64
          type: integer
        unmeasured_share:
          description: The share of viewers whose recent reports had no measurement, or only ones that were 4 s late.
          format: double
          type: number
        viewer_count:
          format: int64
          type: integer
      required:
        - provider
        - region
        - is_premium
        - is_drained
        - health
        - is_failing
        - name
        - coverage
      type: object
    PopMoment:
      additionalProperties: false
      properties:
        health:
          enum:
            - healthy
            - degraded
            - silent
            - unknown
          type: string
        is_drained:
          type: boolean
        load_ratio:
          description: The reported load over the reported capacity.
          format: float
          type: number
        name:
          type: string
        stall_ratio:
          format: float
          type: number
        viewer_count:
          format: int64
          type: integer
      required:
        - health
        - is_drained
        - name
      type: object
    ResumeRequest:
      additionalProperties: false
      properties:
        author:
          type: string
        controllers:
          description: The addresses of a controller that answers only there become part of the settings.
          items:
            $ref: "#/components/schemas/NodeAddresses"
          type:
            - array
            - "null"
        reason:
          type: string
      required:
        - author
        - reason
      type: object
    ResumeResult:
      additionalProperties: false
      properties:
        errors:
          items:
            type: string
          type:
            - array
            - "null"
        is_ledger_resumed:
          type: boolean
        shards:
          description: The shards whose leader has proposed to resume.
          items:
            format: int32
            minimum: 0
            type: integer
          type:
            - array
            - "null"
      required:
        - shards
        - is_ledger_resumed
        - errors
      type: object
    RollbackRequest:
      additionalProperties: false
      properties:
        author:
          type: string
        dry_run:
          description: Validate and estimate the change, and commit nothing.
          type: boolean
        if_version:
          description: Refuse the change with 409 unless this is the newest version. It lets a file revert earlier changes.
          format: int64
          minimum: 0
          type: integer
        reason:
          type: string
        version:
          format: int64
          minimum: 0
          type: integer
      required:
        - version
        - author
        - reason
      type: object
    Sample:
      additionalProperties: false
      properties:
        is_partial:
          description: An edge did not report.
          type: boolean
        mean_bitrate_kbps:
          format: float
          type: number
        moves_per_second:
          format: float
          type: number
        spent_dollars:
          format: float
          type: number
        stall_ratio:
          format: float
          type: number
        time_ms:
          format: int64
          type: integer
        viewer_count:
          format: int64
          type: integer
      required:
        - time_ms
      type: object
    SettingsRequest:
      additionalProperties: false
      properties:
        author:
          type: string
        dry_run:
          description: Validate and estimate the change, and commit nothing.
          type: boolean
        file_name:
          description: The name to use in error messages.
          maxLength: 400
          type: string
        if_version:
          description: Refuse the change with 409 unless this is the newest version. It lets a file revert earlier changes.
          format: int64
          minimum: 0
          type: integer
        reason:
          type: string
        yaml:
          type: string
      required:
        - yaml
        - author
        - reason
      type: object
    Shard:
      additionalProperties: false
      properties:
        aggregators:
          description: The primary and the standby. Empty if the shard has no leader.
          items:
            type: string
          type:
            - array
            - "null"
        batch_number:
          format: int64
          minimum: 0
          type: integer
        coverage:
          $ref: "#/components/schemas/Coverage"
        current_replicas:
          description: The replicas that are live and within a few batches of the newest.
          items:
            type: string
          type:
            - array
            - "null"
        epoch:
          format: int64
          minimum: 0
          type: integer
        events_per_second:
          description: The load on each of the aggregators.
          format: int64
          type: integer
        halt_reason:
          type: string
        id:
          format: int64
          type: integer
        is_budget_confirmed:
          type: boolean
        leader:
          description: Empty if the shard has no leader, or its coverage is unknown.
          type: string
        region:
          type: string
        replicas:
          items:
            type: string
          type:
            - array
            - "null"
        telemetry_newest_at:
          format: date-time
          type: string
      required:
        - coverage
        - id
        - region
        - leader
        - replicas
        - current_replicas
        - aggregators
      type: object
    SharedCeiling:
      additionalProperties: false
      properties:
        channel:
          type: string
        earlier:
          description: The decisions of the five minutes before, newest first, on the ladder at renewed_at.
          items:
            $ref: "#/components/schemas/GroupDecision"
          type:
            - array
            - "null"
        effective_at:
          description: It applies to the segments that are published from this time on. Absent for the sequence 0.
          format: date-time
          type: string
        epoch:
          format: int64
          minimum: 0
          type: integer
        is_limited:
          description: An operator's limit lowers a rung. Otherwise the money, the PoP's capacity or the pace of raises binds.
          type: boolean
        pop:
          type: string
        rungs_kbps:
          description: The rung of each group, up to the device class's highest.
          items:
            format: int32
            minimum: 0
            type: integer
          type:
            - array
            - "null"
        sequence:
          description: 0 before the first decision, when nothing limits the groups.
          format: int64
          minimum: 0
          type: integer
      required:
        - pop
        - channel
        - epoch
        - sequence
        - rungs_kbps
        - is_limited
      type: object
    SpendRow:
      additionalProperties: false
      properties:
        byte_count:
          format: int64
          type: integer
        dollars:
          format: double
          type: number
        provider:
          type: string
        tier:
          type: string
        window_end:
          format: date-time
          type: string
        window_start:
          format: date-time
          type: string
      required:
        - window_start
        - window_end
        - provider
        - tier
        - byte_count
        - dollars
      type: object
    UndoRequest:
      additionalProperties: false
      properties:
        author:
          type: string
        dry_run:
          description: Validate and estimate the change, and commit nothing.
          type: boolean
        id:
          format: int64
          minimum: 0
          type: integer
        if_version:
          description: Refuse the change with 409 unless this is the newest version. It lets a file revert earlier changes.
          format: int64
          minimum: 0
          type: integer
        reason:
          type: string
      required:
        - id
        - author
        - reason
      type: object
    Version:
      additionalProperties: false
      properties:
        author:
          description: As the request declared it.
          type: string
        changed_at:
          format: date-time
          type: string
        changes:
          items:
            type: string
          type:
            - array
            - "null"
        credential:
          description: The token's kind, and the first 8 digits of its SHA-256 digest.
          pattern: ^[ -~]{0,200}$
          type: string
        reason:
          type: string
        source_address:
          description: In the form 'A via B', only B was observed, and B named A.
          pattern: ^[ -~]{0,200}$
          type: string
        version:
          format: int64
          minimum: 0
          type: integer
        yaml:
          description: The deployment file. It is left out of lists.
          type: string
      required:
        - version
        - changed_at
        - author
        - reason
        - changes
      type: object
    ViewerImpact:
      additionalProperties: false
      properties:
        affected_count:
          description: The viewers of the failed PoPs, ISPs or regions at the start. Absent for other causes.
          format: int64
          type: integer
        effects:
          $ref: "#/components/schemas/Effects"
          description: Absent while no data covers the incident.
        is_lower_bound:
          description: affected_count omits any ISP that is too small for a diagnosis.
          type: boolean
        missing_count:
          description: About this many more had fallen silent on the failed PoPs, and were affected unless they had left.
          format: int64
          type: integer
      type: object
  securitySchemes:
    admin:
      description: The content of tokens/admin in the secrets directory.
      scheme: bearer
      type: http
    node-api:
      description: The content of tokens/node-api in the secrets directory.
      scheme: bearer
      type: http
    read-only:
      description: The content of tokens/read-only in the secrets directory.
      scheme: bearer
      type: http
info:
  title: steer admin API
  version: "1"
openapi: 3.1.0
paths:
  /healthz:
    get:
      description: Served by the roles [edge aggregator controller ledger pop-agent].
      operationId: getHealth
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Health"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      summary: Check that the node's core runs
  /readyz:
    get:
      description: Served by the roles [edge aggregator controller ledger pop-agent].
      operationId: getReadiness
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Health"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      summary: Check that the node can do its job
  /v1/audience:
    get:
      description: Served by the roles [ledger].
      operationId: getAudience
      parameters:
        - description: A glob of the form REGION/ISP/DEVICE.
          explode: false
          in: query
          name: cohorts
          schema:
            default: "*/*/*"
            description: A glob of the form REGION/ISP/DEVICE.
            maxLength: 400
            type: string
        - description: A PoP's name. The default is all.
          explode: false
          in: query
          name: pop
          schema:
            description: A PoP's name. The default is all.
            maxLength: 400
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Breakdown"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: Break down the viewers of cohorts or a PoP
  /v1/cap:
    put:
      description: Served by the roles [ledger].
      operationId: setCap
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/CapRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ChangeResult"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - admin: []
      summary: Change the cap and the spend target
  /v1/channel-spend:
    get:
      description: Served by the roles [ledger].
      operationId: getChannelSpend
      parameters:
        - description: Only windows that start at or after this time.
          explode: false
          in: query
          name: from
          schema:
            description: Only windows that start at or after this time.
            format: date-time
            type: string
        - description: Only windows that start before this time.
          explode: false
          in: query
          name: until
          schema:
            description: Only windows that start before this time.
            format: date-time
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: "#/components/schemas/ChannelSpendRow"
                type:
                  - array
                  - "null"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: Get the estimated spend by window and channel
  /v1/decisions:
    get:
      description: Served by the roles [ledger].
      operationId: getDecisions
      parameters:
        - description: REGION/ISP/DEVICE
          explode: false
          in: query
          name: cohort
          required: true
          schema:
            description: REGION/ISP/DEVICE
            type: string
        - description: The default is now.
          explode: false
          in: query
          name: at
          schema:
            description: The default is now.
            format: date-time
            type: string
        - explode: false
          in: query
          name: count
          schema:
            default: 1
            format: int64
            maximum: 100
            minimum: 1
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Explanation"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: Explain a cohort's decisions
  /v1/freeze:
    put:
      description: Served by the roles [ledger].
      operationId: setFreeze
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/FreezeRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/FreezeResult"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - admin: []
      summary: Freeze or unfreeze every edge, with no quorum
  /v1/incidents:
    get:
      description: Served by the roles [ledger].
      operationId: getIncidents
      parameters:
        - description: Only incidents that had not ended by this time.
          explode: false
          in: query
          name: from
          schema:
            description: Only incidents that had not ended by this time.
            format: date-time
            type: string
        - description: Only incidents that had started by this time.
          explode: false
          in: query
          name: until
          schema:
            description: Only incidents that had started by this time.
            format: date-time
            type: string
        - description: Only this many of the newest ended incidents. The default is all.
          explode: false
          in: query
          name: limit
          schema:
            description: Only this many of the newest ended incidents. The default is all.
            format: int64
            minimum: 0
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: "#/components/schemas/Incident"
                type:
                  - array
                  - "null"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: List the incidents of the last 7 days
  /v1/invoices:
    get:
      description: Served by the roles [ledger].
      operationId: getInvoices
      parameters:
        - description: The calendar month in which it starts, such as 2030-06. The default is each provider's current one.
          explode: false
          in: query
          name: month
          schema:
            description: The calendar month in which it starts, such as 2030-06. The default is each provider's current one.
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: "#/components/schemas/Invoice"
                type:
                  - array
                  - "null"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: Get the providers' invoices of a billing month
  /v1/minutes:
    get:
      description: Served by the roles [ledger].
      operationId: getMinutes
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/MinuteIndex"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: List the recorded minutes, for steer export
  /v1/minutes/file:
    get:
      description: Served by the roles [ledger].
      operationId: getMinute
      parameters:
        - description: The Unix time of the minute's start.
          explode: false
          in: query
          name: start_ms
          schema:
            description: The Unix time of the minute's start.
            format: int64
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/MinuteFile"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: Get the record of a minute, for steer export
  /v1/mode:
    put:
      description: Served by the roles [ledger].
      operationId: setMode
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/ModeRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ChangeResult"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - admin: []
      summary: Change the steering mode
  /v1/node/audience:
    get:
      description: Served by the roles [edge].
      operationId: getNodeAudience
      parameters:
        - description: A glob of the form REGION/ISP/DEVICE.
          explode: false
          in: query
          name: cohorts
          schema:
            default: "*/*/*"
            description: A glob of the form REGION/ISP/DEVICE.
            maxLength: 400
            type: string
        - description: A PoP's name. The default is all.
          explode: false
          in: query
          name: pop
          schema:
            description: A PoP's name. The default is all.
            maxLength: 400
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/EdgeAudience"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - node-api: []
      summary: Break down one edge's viewers
  /v1/node/decisions:
    get:
      description: Served by the roles [controller].
      operationId: getNodeDecisions
      parameters:
        - description: REGION/ISP/DEVICE
          explode: false
          in: query
          name: cohort
          required: true
          schema:
            description: REGION/ISP/DEVICE
            type: string
        - description: The default is now.
          explode: false
          in: query
          name: at
          schema:
            description: The default is now.
            format: date-time
            type: string
        - explode: false
          in: query
          name: count
          schema:
            default: 1
            format: int64
            maximum: 100
            minimum: 1
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Explanation"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: Read one controller's audit log
  /v1/node/effects:
    post:
      description: Served by the roles [edge].
      operationId: estimateNodeEffects
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/EffectsRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Effect"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - node-api: []
      summary: Estimate a change on one edge
  /v1/node/files:
    post:
      description: Served by the roles [edge].
      operationId: checkNodeFiles
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/FilesRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Health"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - node-api: []
      summary: Check that one edge can load files
  /v1/node/freeze:
    put:
      description: Served by the roles [edge ledger pop-agent].
      operationId: setNodeFreeze
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/NodeFreezeRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/NodeFreeze"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - node-api: []
      summary: Freeze or unfreeze one node
  /v1/node/history:
    get:
      description: Served by the roles [ledger].
      operationId: getNodeHistory
      parameters:
        - description: Only samples after this Unix time.
          explode: false
          in: query
          name: after_ms
          schema:
            description: Only samples after this Unix time.
            format: int64
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/NodeHistory"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - node-api: []
      summary: Get one ledger's incidents and timeline
  /v1/node/ledgers:
    get:
      description: Served by the roles [edge pop-agent].
      operationId: getNodeLedgers
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/NodeLedgers"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - node-api: []
      summary: List the ledgers in one node's settings
  /v1/node/minutes:
    get:
      description: Served by the roles [ledger].
      operationId: getNodeMinutes
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/MinuteIndex"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - node-api: []
      summary: List one ledger's recorded minutes
  /v1/node/minutes/file:
    get:
      description: Served by the roles [ledger].
      operationId: getNodeMinute
      parameters:
        - description: The Unix time of the minute's start.
          explode: false
          in: query
          name: start_ms
          schema:
            description: The Unix time of the minute's start.
            format: int64
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/MinuteFile"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - node-api: []
      summary: Get one ledger's record of a minute
  /v1/node/resume:
    post:
      description: Served by the roles [controller].
      operationId: resumeNode
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/ResumeRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  format: int32
                  minimum: 0
                  type: integer
                type:
                  - array
                  - "null"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - admin: []
      summary: Resume the shards that one controller leads
  /v1/overrides:
    get:
      description: Served by the roles [ledger].
      operationId: getOverrides
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: "#/components/schemas/Override"
                type:
                  - array
                  - "null"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: List the active overrides
    post:
      description: Served by the roles [ledger].
      operationId: addOverride
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/OverrideRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ChangeResult"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - admin: []
      summary: Drain, forbid, pin or limit
  /v1/overrides/undo:
    post:
      description: Served by the roles [ledger].
      operationId: undoOverride
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/UndoRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ChangeResult"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - admin: []
      summary: End an override
  /v1/resume:
    post:
      description: Served by the roles [ledger].
      operationId: resume
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/ResumeRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ResumeResult"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - admin: []
      summary: End the halts after a restore
  /v1/settings:
    get:
      description: Served by the roles [ledger].
      operationId: getSettings
      parameters:
        - description: The default is the newest.
          explode: false
          in: query
          name: version
          schema:
            description: The default is the newest.
            format: int64
            minimum: 0
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Version"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: Get one version of the deployment file
    put:
      description: Served by the roles [ledger].
      operationId: applySettings
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/SettingsRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ChangeResult"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - admin: []
      summary: Apply a deployment file
  /v1/settings/history:
    get:
      description: Served by the roles [ledger].
      operationId: getHistory
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: "#/components/schemas/Version"
                type:
                  - array
                  - "null"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: List the retained settings versions
  /v1/settings/rollback:
    post:
      description: Served by the roles [ledger].
      operationId: rollBackSettings
      requestBody:
        content:
          application/json:
            schema:
              $ref: "#/components/schemas/RollbackRequest"
        required: true
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/ChangeResult"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - admin: []
      summary: Restore an earlier version
  /v1/spend:
    get:
      description: Served by the roles [ledger].
      operationId: getSpend
      parameters:
        - description: Only windows that start at or after this time.
          explode: false
          in: query
          name: from
          schema:
            description: Only windows that start at or after this time.
            format: date-time
            type: string
        - description: Only windows that start before this time.
          explode: false
          in: query
          name: until
          schema:
            description: Only windows that start before this time.
            format: date-time
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: "#/components/schemas/SpendRow"
                type:
                  - array
                  - "null"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: Get the spend by window and provider
  /v1/spend.csv:
    get:
      description: Served by the roles [ledger].
      operationId: getSpendCSV
      parameters:
        - description: Only windows that start at or after this time.
          explode: false
          in: query
          name: from
          schema:
            description: Only windows that start at or after this time.
            format: date-time
            type: string
        - description: Only windows that start before this time.
          explode: false
          in: query
          name: until
          schema:
            description: Only windows that start before this time.
            format: date-time
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                contentEncoding: base64
                type: string
          description: OK
          headers:
            Content-Type:
              schema:
                type: string
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: Get the spend as CSV
  /v1/status:
    get:
      description: Served by the roles [ledger].
      operationId: getStatus
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Cluster"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: Get the state of the deployment
  /v1/timeline:
    get:
      description: Served by the roles [ledger].
      operationId: getTimeline
      parameters:
        - description: Only samples after this Unix time.
          explode: false
          in: query
          name: after_ms
          schema:
            description: Only samples after this Unix time.
            format: int64
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: "#/components/schemas/Sample"
                type:
                  - array
                  - "null"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: Get the last 15 minutes, by second
  /v1/timeline/history:
    get:
      description: Served by the roles [ledger].
      operationId: getTimelineHistory
      parameters:
        - explode: false
          in: query
          name: scope
          schema:
            default: service
            enum:
              - service
              - region
              - pop
              - provider
              - isp
            type: string
        - description: The name of the region, PoP, provider or ISP.
          explode: false
          in: query
          name: name
          schema:
            description: The name of the region, PoP, provider or ISP.
            maxLength: 400
            type: string
        - description: Only samples after this Unix time.
          explode: false
          in: query
          name: after_ms
          schema:
            description: Only samples after this Unix time.
            format: int64
            minimum: 0
            type: integer
      responses:
        "200":
          content:
            application/json:
              schema:
                items:
                  $ref: "#/components/schemas/Sample"
                type:
                  - array
                  - "null"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: Get the last 6 hours of a group of viewers
  /v1/timeline/moment:
    get:
      description: Served by the roles [ledger].
      operationId: getMoment
      parameters:
        - explode: false
          in: query
          name: at
          required: true
          schema:
            format: date-time
            type: string
      responses:
        "200":
          content:
            application/json:
              schema:
                $ref: "#/components/schemas/Moment"
          description: OK
        default:
          content:
            application/problem+json:
              schema:
                $ref: "#/components/schemas/ErrorModel"
          description: Error
      security:
        - read-only: []
        - admin: []
      summary: Get the PoPs, overrides and cap at a time of the last 6 hours
