# Prometheus alert rules for ShoalFS. Scrape all servers of one cluster in one job.
groups:
  - name: shoalfs-cluster
    rules:
      - alert: ShoalSetUnavailable
        expr: max by (job) (shoal_cluster_sets{health="unavailable"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: '{{ $value }} replica sets have no leader'
          description: 'Requests for their files wait. `shoal status` names the members to bring back.'
      - alert: ShoalVolumeUnavailable
        expr: >-
          max by (job) (shoal_cluster_unavailable) > 0
          unless max by (job) (shoal_cluster_sets{health="unavailable"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: 'The volume does not serve all its files, although every set has a leader'
          description: 'A recovery, a check for lost changes or a stalled handoff blocks requests. `shoal status` names the cause.'
      - alert: ShoalConfigurationStoreDown
        # ALERTS keeps it active after the servers' last samples have left the range.
        expr: >-
          count by (job) (up and on (job) (last_over_time(shoal_replica_term[1h])
            or last_over_time(ALERTS{alertname="ShoalConfigurationStoreDown"}[1h])))
          unless count by (job) (shoal_cluster_config_version)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: 'The configuration store has no leader'
          description: 'No failed server is replaced, and no other cluster alert can fire. Restart the configuration servers.'
      - alert: ShoalSetDegraded
        expr: max by (job) (shoal_cluster_sets{health="degraded"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} replica sets lack a member'
          description: 'Restart the servers that `shoal status` names, or add spares.'
      - alert: ShoalServerDown
        expr: sum by (job) (max by (job, state) (shoal_cluster_servers{alive="false",state!="removed"})) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} storage servers send no heartbeats'
          description: '`shoal status` names them.'
      - alert: ShoalProcessUnresponsive
        expr: >-
          up and on (job, instance) (last_over_time(shoal_replica_term[1h])
            or last_over_time(ALERTS{alertname="ShoalProcessUnresponsive"}[1h]))
          unless on (job, instance) shoal_replica_term
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has stopped serving metrics'
          description: 'The storage or configuration server is down, unreachable or blocked. Read its log.'
      - alert: ShoalVolumeNearlyFull
        expr: min by (job) (shoal_cluster_available_bytes / shoal_cluster_capacity_bytes) < 0.15
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'The volume has {{ $value | humanizePercentage }} of its space left'
          description: 'Add servers with `shoal add-servers`, or delete files. `shoal status` says if snapshots hold the space.'
      - alert: ShoalRebalanceStalled
        expr: >-
          max by (job) (shoal_cluster_rebalance_backlog_slots) > 0
          and sum by (job) (rate(shoal_server_exported_bytes_total[15m])) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: 'The rebalance copies nothing'
          description: 'It is paused, or a set that takes part is rebuilding or has no leader.'
      - alert: ShoalWrongClock
        expr: max by (job) (shoal_cluster_wrong_clock_servers) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $value }} storage servers have a wrong clock'
          description: 'Correct the time service of the hosts that `shoal status` names.'
  - name: shoalfs-servers
    rules:
      - alert: ShoalBlobsDamaged
        expr: shoal_damaged_blobs > 0
        labels: {severity: critical}
        annotations:
          summary: '{{ $labels.instance }} has {{ $value }} damaged blobs that it could not repair'
          description: 'Bring back every member of its set, and run `shoal fsck --scrub`.'
      - alert: ShoalReplicaDiverged
        expr: shoal_replica_is_diverged + shoal_replica_is_disputed > 0
        labels: {severity: critical}
        annotations:
          summary: 'The replica of {{ $labels.instance }} differs from its group'
          description: 'Follow "Replace a diverged member" in recovery.md.'
      - alert: ShoalCorruptionRepaired
        expr: time() - shoal_last_repair_timestamp_seconds < 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has repaired corruption in the last day'
          description: 'Check its disk, and replace the server if the repairs continue.'
      - alert: ShoalScrubStalled
        expr: >-
          shoal_scrub_target_bytes > 0 and shoal_scrub_target_bytes offset 1d > 0
          and increase(shoal_scrub_read_bytes_total[1d]) == 0
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has scrubbed nothing for a day or more'
          description: 'Check its scrub_interval and its log.'
      - alert: ShoalSlowSyncs
        expr: >-
          rate(shoal_log_sync_duration_seconds_sum[5m])
          / rate(shoal_log_sync_duration_seconds_count[5m]) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'A log sync takes {{ $value | humanizeDuration }} on {{ $labels.instance }}'
          description: 'Its disk is overloaded or failing.'
      - alert: ShoalDiskNearlyFull
        expr: shoal_disk_available_bytes / shoal_disk_capacity_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has {{ $value | humanizePercentage }} of its disk left'
          description: 'A set with a full disk refuses writes. Add servers, or delete files.'
      - alert: ShoalReplicaNotRejoining
        expr: shoal_replica_is_rejoining > shoal_replica_is_rebuilding
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} has not rejoined its group'
          description: '`shoal status` says what it waits for.'
      - alert: ShoalFrequentElections
        expr: increase(shoal_elections_total[15m]) > 10
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: '{{ $labels.instance }} starts elections repeatedly'
          description: 'Check the network and the load of the members of its group.'
  - name: shoalfs-projects
    rules:
      - alert: ShoalProjectBytesNearQuota
        expr: max by (job, path, project_id) (shoal_project_used_bytes / shoal_project_max_bytes) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'Project {{ $labels.path }} has used {{ $value | humanizePercentage }} of its quota of bytes'
          description: 'At 100%, writes fail with EDQUOT. See `shoal project usage --by user`; delete files or raise the quota.'
      - alert: ShoalProjectFilesNearQuota
        expr: max by (job, path, project_id) (shoal_project_used_files / shoal_project_max_files) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'Project {{ $labels.path }} has used {{ $value | humanizePercentage }} of its quota of files'
          description: 'At 100%, creations fail with EDQUOT. See `shoal project usage --by user`; delete files or raise the quota.'
  - name: shoalfs-mounts
    rules:
      - alert: ShoalMountErrors
        expr: increase(shoal_mount_failed_requests_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: 'The mount {{ $labels.instance }} returns EIO or ETIMEDOUT'
          description: 'Read its log, and run `shoal status`.'
      - alert: ShoalMountStalled
        expr: >-
          shoal_mount_pending_requests > 0
          and on (job, instance) sum by (job, instance) (rate(shoal_mount_request_duration_seconds_count[2m])) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: 'The mount {{ $labels.instance }} completes no requests'
          description: 'A set is unavailable, the mount is cut off, or a program waits for a file lock.'
