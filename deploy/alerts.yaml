# Alerts for Fanout itself. Evaluate them in a Prometheus that does not depend
# on Fanout, and scrape every node as job="fanout". docs/monitoring.md has the remedies.
groups:
  - name: fanout
    rules:
      - alert: FanoutNodeDown
        expr: up{job="fanout"} == 0 or fanout_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutnodedown
          summary: "{{ $labels.instance }} is down or not ready. Its /-/ready says why."

      - alert: FanoutShardLost
        expr: max by (job) (fanout_shards{state="lost"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutshardlost
          summary: "Shards without a replica: {{ $value }}. Every query fails; `fanout status` names the stores."

      - alert: FanoutShardLeaderless
        expr: max by (job) (fanout_shards{state="leaderless"}) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutshardleaderless
          summary: "Shards without a leader: {{ $value }}. Senders are buffering, and cannot for ever."

      - alert: FanoutShardShort
        expr: max by (job) (fanout_shards{state="short"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutshardshort
          summary: "Shards that lack a replica: {{ $value }}. Writes stop while any other of their stores is down."

      - alert: FanoutReplicaBehind
        expr: max by (job, instance) (timestamp(fanout_replica_safe_time_seconds) - fanout_replica_safe_time_seconds) > 20
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutreplicabehind
          summary: "{{ $labels.instance }} is too far behind to answer for the present. Check its disk and its clock."

      - alert: FanoutReplicasDisagree
        expr: rate(fanout_shard_disagreements_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutreplicasdisagree
          summary: "A replica on {{ $labels.instance }} has applied its log differently from its leader, so answers may differ. The store's log names the shard."

      - alert: FanoutQueriesFailing
        expr: |
          sum by (job) (rate(fanout_http_requests_total{handler=~"/api/v1/query(_range)?", code=~"429|5.."}[5m]))
            / sum by (job) (rate(fanout_http_requests_total{handler=~"/api/v1/query(_range)?"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutqueriesfailing
          summary: "{{ $value | humanizePercentage }} of queries fail or are shed."

      - alert: FanoutQueriesSlow
        expr: histogram_quantile(0.99, sum by (job, le) (rate(fanout_http_request_duration_seconds_bucket{handler=~"/api/v1/query(_range)?"}[5m]))) > 2
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutqueriesslow
          summary: "p99 of queries is {{ $value | humanizeDuration }}. The slow-query log names them."

      - alert: FanoutOverloaded
        expr: avg by (job, class) (rate(fanout_admission_full_seconds_total[5m])) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutoverloaded
          summary: "Reads of class {{ $labels.class }} nearly always have to wait for room. Some are slow, or get 429."

      - alert: FanoutWritesFailing
        expr: |
          sum by (job, instance) (rate(fanout_ingest_request_duration_seconds_count{code="503"}[5m]))
            / sum by (job, instance) (rate(fanout_ingest_request_duration_seconds_count[5m])) > 0.9
        for: 5m
        labels: {severity: critical}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutwritesfailing
          summary: "{{ $labels.instance }} gives its senders only 503s. If it is cut off from all other nodes, the seal does not wait for them."

      - alert: FanoutSamplesRefused
        expr: sum by (job, reason) (rate(fanout_ingest_samples_refused_total[5m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutsamplesrefused
          summary: "Samples are refused for good ({{ $labels.reason }}). The sender's log names some."

      - alert: FanoutSenderTurnedAway
        expr: sum by (job, reason) (rate(fanout_ingest_requests_turned_away_total[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutsenderturnedaway
          summary: "A sender's configuration is wrong ({{ $labels.reason }}), so its samples are not stored. The node's log has its address."

      - alert: FanoutSendersInterleave
        expr: |
          max by (job) (increase(fanout_shard_interleaved_series_total[10m])) > 0
            or max by (job) (increase(fanout_ingest_otlp_interleaved_samples_total[10m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutsendersinterleave
          summary: "Two senders write the same series, so rates and counts are wrong. The nodes' logs name a series."

      - alert: FanoutHAGroupsFlapping
        expr: max by (job, group, sender) (changes(fanout_ingest_ha_sender_leads[30m])) > 5
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanouthagroupsflapping
          summary: "{{ $labels.sender }} keeps gaining and losing the lead of the HA group {{ $labels.group }}, and each change may leave a gap."

      - alert: FanoutHAGroupCrowded
        expr: |
          group by (job, group, id, sender) (fanout_ingest_ha_sender_mixed)
          and on (job, group, id) count by (job, group, id) (group by (job, group, id, sender) (fanout_ingest_ha_sender_mixed)) > 2
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanouthagroupcrowded
          summary: "{{ $labels.sender }} is one of three or more senders in the HA group {{ $labels.group }}. If they scrape different targets, brief series of all but one do not show: name the external label that tells them apart in --ha-site-labels."

      - alert: FanoutHASendersCollide
        expr: max by (job, group, sender) (fanout_ingest_ha_sender_collides) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanouthasenderscollide
          summary: "{{ $labels.sender }} in the HA group {{ $labels.group }} and an unrelated sender seem to write some of the same series, which show only one's samples. Give each an external label of its own, and name that in --ha-site-labels."

      - alert: FanoutHASitesUndeclared
        expr: max by (job, group, label) (fanout_ingest_ha_sender_undeclared_sites) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanouthasitesundeclared
          summary: "The HA group {{ $labels.group }} seems to have several sites, and one's brief series do not show. Add {{ $labels.label }} to --ha-site-labels."

      - alert: FanoutHAGroupsWithoutTurns
        expr: max by (job) (increase(fanout_shard_ha_writes_without_turns_total[10m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanouthagroupswithoutturns
          summary: "A tenant has over 10,000 HA groups, or stores lack the memory for more. In the newest groups, a standby's series show late when the first sender by name is down."

      - alert: FanoutHASenderInTwoGroups
        expr: max by (job, group, sender) (fanout_ingest_ha_sender_mixed) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanouthasenderintwogroups
          summary: "{{ $labels.sender }} writes to the HA group {{ $labels.group }} and to another, so some series have their own group label, and may collide with another site's."

      - alert: FanoutSeriesNearLimit
        expr: max by (job, series, scope, series_job, series_metric) (fanout_shard_series_limit_ratio) > 0.8
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutseriesnearlimit
          summary: >-
            The {{ $labels.series }} series of
            {{ if eq $labels.scope "shard" }}a whole shard{{ end -}}
            {{ if match "metric" $labels.scope }}metric "{{ $labels.series_metric }}"{{ end -}}
            {{ if eq $labels.scope "job_metric" }} from {{ end -}}
            {{ if match "job" $labels.scope }}job "{{ $labels.series_job }}"{{ end }}
            are at {{ $value | humanizePercentage }} of their limit, at which new ones are refused.

      - alert: FanoutTenantNearLimit
        expr: |
          (
               label_replace(max by (job, tenant) (fanout_tenant_active_series), "limit", "max-series", "", "")
            or label_replace(sum by (job, tenant) (rate(fanout_tenant_samples_total[5m])), "limit", "max-samples-per-second", "", "")
            or label_replace(sum by (job, tenant) (rate(fanout_tenant_queries_total[5m])), "limit", "max-queries-per-second", "", "")
          ) / min by (job, tenant, limit) (fanout_tenant_limit) > 0.8
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanouttenantnearlimit
          summary: "Tenant {{ $labels.tenant }} is at {{ $value | humanizePercentage }} of its --{{ $labels.limit }}."

      - alert: FanoutTenantAtLimit
        expr: sum by (job, tenant, limit) (rate(fanout_tenant_refusals_total{limit=~"max-.*"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanouttenantatlimit
          summary: "Requests of tenant {{ $labels.tenant }} are refused by its --{{ $labels.limit }}."

      - alert: FanoutRetentionShortened
        expr: max by (job) (fanout_retention_shortenings) > 0
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutretentionshortened
          summary: "A retention has been shortened, and the samples that it hides will be deleted within a day. See fanout status."

      - alert: FanoutOverridesRefused
        expr: fanout_runtime_config_last_reload_successful == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutoverridesrefused
          summary: "{{ $labels.instance }} refuses its file of overrides, and goes by the last good one. Its /runtime_config says why."

      - alert: FanoutOverridesDiffer
        expr: count by (job) (group by (job, hash) (fanout_runtime_config_hash)) > 1 or max by (job) (fanout_runtime_config_pending_retentions) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutoverridesdiffer
          summary: "The query nodes do not all go by the same overrides, or a retention in them is not in force."

      - alert: FanoutCatchUpStalled
        expr: max by (job, instance) (fanout_replica_catch_up_stalled) == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutcatchupstalled
          summary: "{{ $labels.instance }} catches up more slowly than writes arrive, and so never will. See fanout status."

      - alert: FanoutBucketFailing
        expr: sum by (job, instance, step) (increase(fanout_bucket_failures_total[90m])) > 0
        for: 2h
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutbucketfailing
          summary: "{{ $labels.instance }} keeps failing to {{ $labels.step }} in the bucket. See its log."

      - alert: FanoutDiskTrouble
        expr: |
          sum by (job, instance) (increase(fanout_samples_corruptions_total[1h])) > 0
            or sum by (job, instance) (increase(fanout_log_corruptions_total[1h])) > 0
            or sum by (job, instance) (increase(fanout_samples_maintenance_failures_total[1h])) > 0
            or sum by (job, instance) ((fanout_samples_corruptions_total + fanout_log_corruptions_total) and time() - process_start_time_seconds < 3600) > 0
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutdisktrouble
          summary: "{{ $labels.instance }} found corrupt files or could not write. Check its disk."

      - alert: FanoutTopologiesDiffer
        expr: max by (job) (fanout_topology_version) != min by (job) (fanout_topology_version)
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanouttopologiesdiffer
          summary: "Some nodes follow an old topology. Copy the newest to every machine."

      - alert: FanoutFlagIgnored
        expr: fanout_setting_flag_ignored == 1
        for: 1h
        labels: {severity: info}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutflagignored
          summary: "--{{ $labels.name }} of {{ $labels.instance }} disagrees with the cluster's setting, and is ignored."

      - alert: FanoutClockWrong
        expr: max by (job, instance) (abs(fanout_replica_wall_clock_offset_seconds) and abs(delta(fanout_replica_wall_clock_offset_seconds[1h])) > 5) > 5
        for: 1m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutclockwrong
          summary: "The clock of {{ $labels.instance }} has jumped within the hour, and is {{ $value | humanizeDuration }} off its shards' time."

      - alert: FanoutGapUnconfirmed
        expr: max by (job) (fanout_shard_unconfirmed_gap_seconds) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutgapunconfirmed
          summary: "Shards seem to have been down, or clocks to have jumped, for {{ $value | humanizeDuration }}. Check the clocks, then run fanout settings --confirm-gap."

      - alert: FanoutRulesFailing
        expr: sum by (job, file, group) (rate(fanout_rule_evaluation_failures_total[10m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutrulesfailing
          summary: "Rules of {{ $labels.group }} in {{ $labels.file }} fail, so their alerts can neither begin nor end. The query page says why."

      - alert: FanoutRulesLate
        expr: sum by (job) (rate(fanout_rule_evaluations_missed_total[10m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutruleslate
          summary: "Some groups take longer than their interval. The query page lists the costliest."

      - alert: FanoutRuleFilesRefused
        expr: fanout_rule_files_refused > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutrulefilesrefused
          summary: "{{ $labels.instance }} has a rule file that is refused or not in force, so its rules are old or missing. Its log says why."

      - alert: FanoutNotificationsFailing
        expr: rate(prometheus_notifications_dropped_total{job="fanout"}[5m]) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          runbook_url: https://github.com/fanoutdb/fanout/blob/main/docs/monitoring.md#fanoutnotificationsfailing
          summary: "{{ $labels.instance }} cannot send its alerts to {{ $labels.alertmanager }}. Its log says why."
