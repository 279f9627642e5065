# Input of `promtool test rules`.
rule_files: [../../../packaging/monitoring/prometheus-alerts.yml]
evaluation_interval: 5m
tests:
  - name: an outage of all servers alerts until it ends
    interval: 5m
    input_series:
      - {series: 'up{job="shoal",instance="c1"}', values: '1x1 0x48 1x3'}
      - {series: 'shoal_replica_term{job="shoal",instance="c1"}', values: '1x1 stale _x48 2x3'}
      - {series: 'shoal_cluster_config_version{job="shoal",instance="c1"}', values: '1x1 stale _x48 1x3'}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 4h
        exp_samples:
          - {labels: '{alertname="ShoalConfigurationStoreDown"}', value: 1}
          - {labels: '{alertname="ShoalProcessUnresponsive"}', value: 1}
      - {expr: ALERTS, eval_time: 4h25m, exp_samples: []}
  - name: the alerts of a server end when it is no longer a target
    interval: 5m
    input_series:
      - {series: 'up{job="shoal",instance="c1"}', values: '1x1 0x24 stale'}
      - {series: 'shoal_replica_term{job="shoal",instance="c1"}', values: '1x1 stale'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 2h30m, exp_samples: []}
  - name: only the server that has scrubbed nothing for a day alerts
    interval: 5m
    input_series:
      - {series: 'shoal_scrub_target_bytes{instance="stalled"}', values: '1x330'}
      - {series: 'shoal_scrub_read_bytes_total{instance="stalled"}', values: '0x330'}
      - {series: 'shoal_scrub_target_bytes{instance="working"}', values: '1x330'}
      - {series: 'shoal_scrub_read_bytes_total{instance="working"}', values: '0+1x330'}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 23h, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 27h
        exp_samples: [{labels: '{alertname="ShoalScrubStalled",instance="stalled"}', value: 1}]
