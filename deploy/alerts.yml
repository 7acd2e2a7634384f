# Prometheus alert rules. They expect a job named "celldb" that scrapes the `address` of every
# process. docs/runbook.md says what to do about each alert.
# Several processes export each metric of a cell. One that is cut off sees its cell as down, so
# the rules take the maximum.
groups:
  - name: celldb
    rules:
      - alert: CellUnavailable
        expr: max by (cell) (celldb_cell_available) == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cell }} has databases without an owner"
      - alert: CellUnobserved
        expr: max by (cell) (max_over_time(celldb_cell_available[1d])) unless max by (cell) (celldb_cell_available)
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "Neither control nor a gateway reports on {{ $labels.cell }}"
      - alert: RequestsHeld
        expr: celldb_gateway_held_requests > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} holds requests that no compute node takes"
      - alert: NodeImpaired
        expr: celldb_node_problem > 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} runs, but cannot do its job: {{ $labels.kind }}"
      - alert: ZoneLossNotSurvivable
        expr: max by (cell, lost_zone) (celldb_cell_survives_zone_loss) == 0
        for: 5m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cell }} would stop if zone {{ $labels.lost_zone }} were lost now"
      - alert: LogDiskFilling
        expr: max by (cell) (celldb_cell_log_usage_ratio) > 0.7
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "A log node of {{ $labels.cell }} refuses writes when its log reaches the limit"
      - alert: DiskFullWithinHours
        expr: min by (cell) (celldb_cell_seconds_until_disk_full) < 6 * 3600
        for: 10m
        labels: { severity: page }
        annotations:
          summary: "A log node of {{ $labels.cell }} is out of space in {{ $value | humanizeDuration }}"
      - alert: DiskSmallerThanPlanned
        expr: celldb_log_node_missing_disk_bytes > 0
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} lacks {{ $value | humanize1024 }}B of disk for the planned zone outage"
      - alert: DiskFilling
        expr: celldb_log_node_disk_usage_ratio > 0.8
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} refuses writes when its file system is nearly full"
      - alert: CertificateExpiring
        expr: celldb_certificate_expiry_time_seconds - time() < 90 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.node }} expires within 90 days"
      - alert: CertificateExpiryImminent
        expr: celldb_certificate_expiry_time_seconds - time() < 14 * 86400
        labels: { severity: page }
        annotations:
          summary: "The {{ $labels.certificate }} certificate of {{ $labels.node }} expires within 14 days"
      - alert: NodeDown
        expr: up{job="celldb"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer"
      - alert: LowHeadroom
        expr: max by (cell, lost_zone) (celldb_cell_cpu_headroom_ratio) < 0.2
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.cell }} has little CPU to absorb zone {{ $labels.lost_zone }}"
      - alert: DatabaseQuarantined
        expr: max by (cell) (celldb_cell_quarantined_databases) > 0
        labels: { severity: page }
        annotations:
          summary: "A database of {{ $labels.cell }} has crashed two compute nodes and is refused"
      - alert: CellRolledBack
        expr: max by (cell) (celldb_cell_rolled_back) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cell }} was rolled back or cloned; see celldb accept-state"
      - alert: DisksUnverified
        expr: max by (cell) (celldb_cell_unverified_disks) > 0
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.cell }} waits for absent log nodes, or for celldb accept-state"
      - alert: DuplicateName
        expr: max(celldb_duplicate_names) > 0 or max(celldb_cell_duplicate_databases) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "Two cells hold or held one database name; celldb status names it"
      - alert: CellAlmostFull
        expr: max by (cell) (celldb_cell_databases / celldb_cell_database_limit) > 0.9
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.cell }} will soon refuse new databases"
      - alert: ArchiveBehind
        # Every log node reports the whole cell. The last value must outlive them.
        expr: time() - max by (cell) (max_over_time(celldb_archive_time_seconds[1d])) > 60
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "New commits of {{ $labels.cell }} are not backed up"
      - alert: ArchiveTimesDoubtful
        expr: sum by (cell) (celldb_archive_doubtful_groups) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "The clocks of {{ $labels.cell }} are doubtful, so it cannot be restored to current times"
      - alert: ArchiveGap
        expr: increase(celldb_archive_gaps_total[1h]) > 0 or celldb_archive_gaps_total > 0 unless celldb_archive_gaps_total offset 1h
        labels: { severity: ticket }
        annotations:
          summary: "Some recent times of {{ $labels.cell }} cannot be restored"
      - alert: ReplicationSlotStalled
        expr: increase(celldb_compute_feed_stalled_commits_total[10m]) > 0
        for: 10m
        labels: { severity: ticket }
        annotations:
          summary: "A replication slot on {{ $labels.node }} retains over half of its limit"
      - alert: ReplicationSlotLost
        expr: increase(celldb_compute_feed_lost_slots_total[1h]) > 0
        labels: { severity: ticket }
        annotations:
          summary: "A replication slot on {{ $labels.node }} has exceeded its limit, and its consumer needs a new copy"
      - alert: ArchiveUnusable
        expr: celldb_archive_usable == 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.node }} cannot reach the archive of {{ $labels.cell }}, or refuses it"
      - alert: ArchiveDamaged
        expr: increase(celldb_archive_damage_total[1h]) > 0 or celldb_archive_damage_total > 0 unless celldb_archive_damage_total offset 1h
        labels: { severity: page }
        annotations:
          summary: "The archive of {{ $labels.cell }} has lost objects that restores need"
      - alert: ArchiveLacksBases
        expr: sum by (cell) (celldb_archive_due_bases) > 0
        for: 15m
        labels: { severity: page }
        annotations:
          summary: "Some databases of {{ $labels.cell }} cannot be restored to their newest state"
      - alert: ArchiveNotChecked
        expr: time() - min by (cell) (celldb_archive_expiry_time_seconds) > 2 * 86400
        labels: { severity: ticket }
        annotations:
          summary: "The archive of {{ $labels.cell }} is neither checked nor expired"
