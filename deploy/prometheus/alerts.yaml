# Prometheus alert rules. They assume one run a night, and one home for each `job`.
# docs/runbook.md says what to do about each. `promtool test rules alerts.test.yaml` tests them.
groups:
  # For every way to run. The leader of a cluster serves these metrics, and `graphquilt metrics`
  # prints them. `max by (job)` keeps an alert going when the leader changes.
  - name: graphquilt-runs
    rules:
      - alert: GraphquiltVectorsAreOld
        expr: time() - max by (job) (graphquilt_current_run_timestamp_seconds) > 31 * 3600
        labels: {severity: critical}
        annotations:
          summary: Last night's run did not become current in time. See `graphquilt runs`.
      - alert: GraphquiltIsSilent
        expr: absent(graphquilt_runs_held)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Nothing reports on the runs, so no other alert about them can fire.
      - alert: GraphquiltRunIsHeld
        expr: max by (job) (graphquilt_runs_held) > 0
        labels: {severity: warning}
        annotations:
          summary: A run is held. Read `graphquilt status --run ID`, and then promote it or mend its input.
      - alert: GraphquiltRunsAreQueued
        expr: max by (job) (graphquilt_runs_queued) > 1
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: Runs wait behind one that may be stuck.
      - alert: GraphquiltRunIsNotScored
        expr: max by (job) (graphquilt_current_run_nodes) unless max by (job) (graphquilt_current_run_holdout_recall)
        labels: {severity: info}
        annotations:
          summary: The current run has no recall, so a fall in it would go unnoticed. `graphquilt status` says why.
      # The next three catch a change that is too slow for the nightly checks to hold a run.
      - alert: GraphquiltDriftHasGrown
        expr: |
          max by (job) (graphquilt_current_run_drift)
            > max by (job) (graphquilt_current_run_drift offset 7d) + 0.1
          unless max by (job) (graphquilt_current_run_forgot) == 1
        labels: {severity: warning}
        annotations:
          summary: The vectors move much further in a night than they did a week ago.
      - alert: GraphquiltGraphHasShrunk
        expr: |
          max by (job) (graphquilt_current_run_nodes)
            < max by (job) (graphquilt_current_run_nodes offset 7d) * 0.8
          or
          max by (job) (graphquilt_current_run_edges)
            < max by (job) (graphquilt_current_run_edges offset 7d) * 0.8
        labels: {severity: warning}
        annotations:
          summary: The graph has lost a fifth of its nodes or edges in a week.
      - alert: GraphquiltRecallHasSunk
        expr: |
          max by (job) (graphquilt_current_run_holdout_recall{by="all"})
            < max by (job) (graphquilt_current_run_holdout_recall{by="all"} offset 7d) * 0.85
        labels: {severity: warning}
        annotations:
          summary: Recall on held-out edges has fallen by 15% in a week.

  # Only for a cluster of `graphquilt node`, scraped as the job "graphquilt". Elsewhere these never fire.
  - name: graphquilt-cluster
    rules:
      - alert: GraphquiltHasNoLeader
        expr: sum by (job) (graphquilt_ready) unless sum by (job) (graphquilt_leading) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No coordinator leads. Most likely the catalog has no quorum.
      - alert: GraphquiltNodeIsDown
        expr: up{job="graphquilt"} == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: GraphquiltCatalogMemberIsNotReady
        expr: graphquilt_ready{role="catalog"} == 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The catalog on {{ $labels.instance }} is not ready, so one more fault may stop the cluster.
      - alert: GraphquiltCatalogMemberIsCutOff
        expr: sum by (job, instance) (etcd_network_active_peers{role="catalog"}) < 3 # The members, less one.
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: The catalog on {{ $labels.instance }} cannot reach another member.
      - alert: GraphquiltCatalogIsNearlyFull
        expr: |
          etcd_mvcc_db_total_size_in_use_in_bytes{role="catalog"}
            > etcd_server_quota_backend_bytes{role="catalog"} * 0.8
        labels: {severity: warning}
        annotations:
          summary: The catalog on {{ $labels.instance }} has used 80% of its quota.
      - alert: GraphquiltRunIsWaiting
        expr: max by (job) (graphquilt_run_waiting) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The run lacks machines, or one task is very slow. `graphquilt status --watch` says which.
      - alert: GraphquiltWorkerKeepsFailing
        expr: max by (job) (graphquilt_workers_failing) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A worker fails tasks that others can do. `graphquilt cluster status` names it.
      - alert: GraphquiltStoreIsUnreachable
        expr: graphquilt_store_unreachable_seconds > 600
        labels: {severity: warning}
        annotations:
          summary: The coordinator on {{ $labels.instance }} cannot reach the store {{ $labels.store }}.
      - alert: GraphquiltStoreIsNearlyFull
        expr: graphquilt_store_free_bytes < 10e9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 10 GB free. Lower `keep_runs`, or add stores."
      - alert: GraphquiltBlobsAreLost
        expr: max by (job) (graphquilt_blobs_lost) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: No copy of some blobs can be found. See `graphquilt cluster lost`.
      - alert: GraphquiltBlobsLackACopy
        expr: max by (job) (graphquilt_blobs_short) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some blobs cannot be given all their copies. Bring a store back, or add room.
      - alert: GraphquiltRoleKeepsDying
        expr: increase(graphquilt_starts_total[10m]) > 5
        labels: {severity: warning}
        annotations:
          summary: The {{ $labels.role }} on {{ $labels.instance }} keeps dying. See that node's log.
      - alert: GraphquiltCredentialsExpireSoon
        expr: min by (job) (graphquilt_credentials_expiry_timestamp_seconds) - time() < 90 * 86400
        labels: {severity: warning}
        annotations:
          summary: The cluster's credentials expire within 90 days.
