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
