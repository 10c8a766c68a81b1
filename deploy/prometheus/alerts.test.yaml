# Each test lists every alert that is firing at some moments, so an alert that fires wrongly fails it too.
rule_files: [alerts.yaml]
evaluation_interval: 1m

tests:
  - name: a file that is no longer rewritten still shows that the vectors are old
    interval: 1m
    input_series:
      - {series: 'graphquilt_current_run_timestamp_seconds{job="node"}', values: 0x2000}
      - {series: 'graphquilt_runs_held{job="node"}', values: 0x2000}
    promql_expr_test:
      - {expr: &firing 'count by (alertname) (ALERTS{alertstate="firing"})', eval_time: 30h}
      - expr: *firing
        eval_time: 32h
        exp_samples:
          - {labels: '{alertname="GraphquiltVectorsAreOld"}', value: 1}

  - name: a held run, one with no score, a queue that outlasts its leader, and then silence
    interval: 1m
    input_series:
      - {series: 'graphquilt_runs_held{job="graphquilt"}', values: 0x40 1x40}
      - {series: 'graphquilt_current_run_nodes{job="graphquilt"}', values: _x50 100x30}
      - {series: 'graphquilt_runs_queued{job="graphquilt", instance="m0"}', values: 2x30 stale}
      - {series: 'graphquilt_runs_queued{job="graphquilt", instance="m1"}', values: _x31 2x50}
    promql_expr_test:
      - {expr: *firing, eval_time: 40m}
      - expr: *firing
        eval_time: 65m
        exp_samples:
          - {labels: '{alertname="GraphquiltRunIsHeld"}', value: 1}
          - {labels: '{alertname="GraphquiltRunIsNotScored"}', value: 1}
          - {labels: '{alertname="GraphquiltRunsAreQueued"}', value: 1}
      - expr: *firing
        eval_time: 2h
        exp_samples:
          - {labels: '{alertname="GraphquiltIsSilent"}', value: 1}

  - name: a week of small changes, and a day of larger ones
    interval: 4m
    input_series:
      - {series: 'graphquilt_runs_held{job="node"}', values: 0x2900}
      - {series: 'graphquilt_current_run_drift{job="node"}', values: 0.05x1000 0.1x1600 0.2x300}
      - {series: 'graphquilt_current_run_nodes{job="node"}', values: 100x1000 90x1900}
      - {series: 'graphquilt_current_run_edges{job="node"}', values: 1000x1000 900x1600 700x300}
      - {series: 'graphquilt_current_run_holdout_recall{job="node", by="all"}', values: 0.2x1000 0.19x1600 0.16x300}
    promql_expr_test:
      - {expr: *firing, eval_time: 7d1h}
      - expr: *firing
        eval_time: 7d12h
        exp_samples:
          - {labels: '{alertname="GraphquiltDriftHasGrown"}', value: 1}
          - {labels: '{alertname="GraphquiltGraphHasShrunk"}', value: 1}
          - {labels: '{alertname="GraphquiltRecallHasSunk"}', value: 1}

  - name: a cluster is healthy for 20 minutes, despite a change of leader, and then everything goes wrong
    interval: 1m
    input_series:
      - {series: 'graphquilt_runs_held{job="graphquilt"}', values: 0x40}
      - {series: 'graphquilt_leading{job="graphquilt"}', values: 1x18 0 1 stale}
      - {series: 'up{job="graphquilt", instance="m2"}', values: 1x20 0x20}
      - {series: 'graphquilt_ready{job="graphquilt", role="catalog"}', values: 1x20 0x20}
      - {series: 'etcd_network_active_peers{job="graphquilt", role="catalog", Remote="a"}', values: 1x40}
      - {series: 'etcd_network_active_peers{job="graphquilt", role="catalog", Remote="c"}', values: 1x40}
      - {series: 'etcd_network_active_peers{job="graphquilt", role="catalog", Remote="b"}', values: 1x20 0x20}
      - {series: 'etcd_mvcc_db_total_size_in_use_in_bytes{job="graphquilt", role="catalog"}', values: 70x20 90x20}
      - {series: 'etcd_server_quota_backend_bytes{job="graphquilt", role="catalog"}', values: 100x40}
      - {series: 'graphquilt_run_waiting{job="graphquilt"}', values: 0x15 1x25}
      - {series: 'graphquilt_workers_failing{job="graphquilt"}', values: 0x15 1x25}
      - {series: 'graphquilt_store_unreachable_seconds{job="graphquilt", store="m2"}', values: 0x15 0+60x25}
      - {series: 'graphquilt_store_free_bytes{job="graphquilt"}', values: 1e12x20 1e9x20}
      - {series: 'graphquilt_blobs_lost{job="graphquilt"}', values: 0x20 3x20}
      - {series: 'graphquilt_blobs_short{job="graphquilt"}', values: 0x20 3x20}
      - {series: 'graphquilt_starts_total{job="graphquilt", role="worker"}', values: 1x15 2x4 3+1x20}
      - {series: 'graphquilt_credentials_expiry_timestamp_seconds{job="graphquilt"}', values: 7777800x40}
    promql_expr_test:
      - {expr: *firing, eval_time: 19m}
      - {expr: *firing, eval_time: 20m}
      - expr: *firing
        eval_time: 35m
        exp_samples:
          - {labels: '{alertname="GraphquiltHasNoLeader"}', value: 1}
          - {labels: '{alertname="GraphquiltNodeIsDown"}', value: 1}
          - {labels: '{alertname="GraphquiltCatalogMemberIsNotReady"}', value: 1}
          - {labels: '{alertname="GraphquiltCatalogMemberIsCutOff"}', value: 1}
          - {labels: '{alertname="GraphquiltCatalogIsNearlyFull"}', value: 1}
          - {labels: '{alertname="GraphquiltRunIsWaiting"}', value: 1}
          - {labels: '{alertname="GraphquiltWorkerKeepsFailing"}', value: 1}
          - {labels: '{alertname="GraphquiltStoreIsUnreachable"}', value: 1}
          - {labels: '{alertname="GraphquiltStoreIsNearlyFull"}', value: 1}
          - {labels: '{alertname="GraphquiltBlobsAreLost"}', value: 1}
          - {labels: '{alertname="GraphquiltBlobsLackACopy"}', value: 1}
          - {labels: '{alertname="GraphquiltRoleKeepsDying"}', value: 1}
          - {labels: '{alertname="GraphquiltCredentialsExpireSoon"}', value: 1}
