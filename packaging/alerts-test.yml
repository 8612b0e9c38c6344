rule_files: [prometheus-alerts.yml]
evaluation_interval: 1h
tests:
  - name: a cluster without any backup
    interval: 1h
    input_series: []
    promql_expr_test:
      - expr: count(ALERTS{alertname="PawlBackupMissing", alertstate="firing"})
        eval_time: 27h
        exp_samples: [{ labels: "{}", value: 1 }]
  - name: a cluster with a recent backup
    interval: 1h
    input_series: [{ series: pawl_backup_age_seconds, values: 30x27 }]
    promql_expr_test:
      - expr: count(ALERTS{alertname=~"PawlBackup.*"})
        eval_time: 27h
        exp_samples: []
  - name: a bad deploy, and no scrape of the usage
    interval: 1m
    input_series:
      - { series: 'pawl_tenant_traps_total{tenant_id="7"}', values: 0+600x180 }
      - { series: 'pawl_rollout_stopped{tenant="acme",stream="gps",module="m"}', values: 1x180 }
    promql_expr_test:
      - expr: count(ALERTS{alertname=~"PawlCallbacksTrapping|PawlRolloutStopped|PawlUsageMissing", alertstate="firing"})
        eval_time: 2h
        exp_samples: [{ labels: "{}", value: 3 }]
  - name: a stopped consumer and new dead letters
    interval: 1m
    input_series:
      - { series: 'up{job="pawl-usage"}', values: 1x180 }
      - { series: 'pawl_subscription_lag_seconds{subscription="alerts"}', values: 0+60x180 }
      - { series: 'pawl_usage_dead_letters{tenant="acme"}', values: 0+1x180 }
    promql_expr_test:
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 2h
        exp_samples: [{ labels: "{}", value: 2 }]
