# Sample alert rules. They need two jobs, each with a cluster-wide token of the role read:
# - "pawl" scrapes /metrics of every node.
# - "pawl-usage" scrapes /metrics/usage of one node, once a minute.
groups:
  - name: pawl
    rules:
      - alert: PawlNodeDown
        expr: up{job="pawl"} == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          description: "{{ $labels.instance }} does not answer. Run `pawl cluster status`, and restart the node."
      - alert: PawlPartitionsWithoutLeader
        expr: pawl_replicas_leaderless > 0
        for: 1m
        labels:
          severity: critical
        annotations:
          description: "{{ $labels.instance }} has replicas with no leader. `pawl cluster status` names the nodes that they need."
      - alert: PawlDiskStalled
        expr: pawl_fsync_pending_seconds > 5
        for: 30s
        labels:
          severity: critical
        annotations:
          description: "{{ $labels.instance }} has an fsync that does not complete. Check its disk."
      - alert: PawlDiskNearlyFull
        expr: pawl_disk_free_bytes < 5 * 2^30
        for: 5m
        labels:
          severity: critical
        annotations:
          description: "{{ $labels.instance }} has less than 5 GiB of free disk. Add space or nodes."
      - alert: PawlFsyncSlow
        expr: rate(pawl_fsync_seconds_total[5m]) / rate(pawl_fsyncs_total[5m]) > 0.05
        for: 10m
        labels:
          severity: warning
        annotations:
          description: "{{ $labels.instance }} takes more than 50 ms per fsync. Check its disk."
      - alert: PawlAckLatencyHigh
        expr: histogram_quantile(0.99, rate(pawl_ack_latency_seconds_bucket[5m])) > 0.25
        for: 10m
        labels:
          severity: warning
        annotations:
          description: "{{ $labels.instance }} has a p99 acknowledgement latency above 250 ms. Check its CPU, its fsync time and pawl_tenant_fuel_total."
      - alert: PawlFollowerLagging
        expr: pawl_follower_max_lag_entries > 10000
        for: 10m
        labels:
          severity: warning
        annotations:
          description: "{{ $labels.instance }} leads a partition whose follower is far behind. Run `pawl cluster status`."
      - alert: PawlMessagesRefused
        expr: rate(pawl_messages_refused_total[5m]) > 0
        for: 15m
        labels:
          severity: warning
        annotations:
          description: "{{ $labels.instance }} keeps refusing messages. pawl_tenant_messages_refused_total identifies the tenants, and pawl_refusals_total the reasons."
      - alert: PawlBackupOld
        # With 'backup create --follow', lower this to a few intervals.
        expr: min(pawl_backup_age_seconds) > 26 * 3600
        labels:
          severity: warning
        annotations:
          description: "The last complete backup is over 26 hours old. Check the output of 'pawl backup create'."
      - alert: PawlBackupMissing
        # The age exists from the cluster's first backup on, and from cluster version 5.
        expr: absent(pawl_backup_age_seconds)
        for: 26h
        labels:
          severity: warning
        annotations:
          description: "The cluster has made no backup. A restored cluster needs a 'pawl backup create' of its own."
      - alert: PawlCertificateExpiring
        expr: pawl_tls_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels:
          severity: warning
        annotations:
          description: "The certificate of {{ $labels.instance }} expires within 30 days. Replace it, and restart the node."
      - alert: PawlNativeTierFault
        expr: pawl_native_tier_differences_total + pawl_native_tier_rejections_total > 0
        labels:
          severity: critical
        annotations:
          description: "The compiler on {{ $labels.instance }} has produced wrong machine code, and the node's log names the module. Set native-tier=false, and report the bug."
      - alert: PawlCallbacksTrapping
        expr: sum by (tenant_id) (rate(pawl_tenant_traps_total[5m])) > 1
        for: 5m
        labels:
          severity: warning
        annotations:
          description: "Callbacks of tenant {{ $labels.tenant_id }} trap more than once a second. Run `pawl dead-letter list`, and roll the module back."
      - alert: PawlRolloutStopped
        expr: max by (tenant, stream, module) (pawl_rollout_stopped) > 0
        labels:
          severity: warning
        annotations:
          description: "The cluster has stopped the rollout of {{ $labels.tenant }}/{{ $labels.stream }}/{{ $labels.module }}. `pawl module stats` gives the reason."
      - alert: PawlUsageMissing
        expr: absent(up{job="pawl-usage"} == 1)
        for: 15m
        labels:
          severity: warning
        annotations:
          description: "The job pawl-usage has no sample of /metrics/usage, so the alerts for consumers and dead letters cannot fire."
      - alert: PawlConsumerLagging
        expr: pawl_subscription_lag_seconds > 300
        for: 5m
        labels:
          severity: warning
        annotations:
          description: "Subscription {{ $labels.subscription }} {{ $labels.tenant }} {{ $labels.stream }} has left outputs uncommitted for 5 minutes. A full backlog stops its stream's intake."
      - alert: PawlDeadLettersGrowing
        expr: delta(pawl_usage_dead_letters[15m]) > 0
        labels:
          severity: warning
        annotations:
          description: "Tenant {{ $labels.tenant }} has new dead letters. Run `pawl dead-letter list`."
