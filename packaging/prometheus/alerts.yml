# Alert rules for the controllers' metrics. docs/reference/metrics.md gives the response to each.
groups:
  - name: spindown
    rules:
      - alert: SpindownNoLeader
        expr: absent(spindown_controller_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No controller leads, so failed managers are not replaced.
      - alert: SpindownMetadataStoreDown
        expr: spindown_metadata_store_up == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The leader cannot reach etcd.
      - alert: SpindownVolumeBlocked
        expr: spindown_volume_blocked == 1
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Requests of volume {{ $labels.volume }} are waiting."
      - alert: SpindownGatewayDown
        expr: spindown_gateway_up == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Gateway {{ $labels.name }} is down."
      - alert: SpindownPowerCapExceeded
        expr: >
          spindown_power_watts > spindown_power_cap_watts
          or spindown_powered_machines > spindown_power_cap_machines
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The cluster exceeds its power cap.
      - alert: SpindownPowerEmergency
        expr: spindown_power_emergency == 1
        labels: {severity: critical}
        annotations:
          summary: A power emergency has stopped the cluster.
      - alert: SpindownEtcdMemberDown
        expr: spindown_etcd_member_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "etcd member {{ $labels.member }} is unhealthy."
      - alert: SpindownCertificateExpires
        expr: spindown_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "A certificate of host {{ $labels.host }} expires within 30 days."
      - alert: SpindownNoStandbyController
        expr: count without (instance) (spindown_controller_is_leader) < 2
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Only one controller is running.
      - alert: SpindownVolumeDegraded
        expr: spindown_volume_missing_replicas > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Volume {{ $labels.volume }} lacks a replica."
      - alert: SpindownDataInOneRack
        expr: spindown_volume_single_rack_home_bytes + spindown_volume_single_rack_records > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The loss of one rack would destroy data of volume {{ $labels.volume }}."
      - alert: SpindownLinkBroken
        expr: spindown_broken_links > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "A node or a gateway cannot reach a running peer."
      - alert: SpindownNodeFailed
        expr: spindown_node_failed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} has failed."
      - alert: SpindownDiskFailed
        expr: spindown_disks{state="failed"} > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} disks have failed."
      - alert: SpindownNodeSlow
        expr: spindown_node_slow == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Node {{ $labels.node }} is slower than its peers."
      - alert: SpindownDiskSlow
        expr: spindown_node_slow_disks > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A disk of node {{ $labels.node }} is slower than its peers."
      - alert: SpindownBmcSilent
        expr: spindown_node_bmc_silent == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The BMC of node {{ $labels.node }} does not answer."
      - alert: SpindownBmcRejected
        expr: spindown_node_bmc_rejected == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The BMC URL of node {{ $labels.node }} may lead to another server."
      - alert: SpindownPowerCapUnmetered
        expr: spindown_unmetered_machines > 0 and spindown_power_cap_watts
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The watt cap relies on estimates for {{ $value }} servers."
      - alert: SpindownLogAlmostFull
        expr: spindown_node_log_fill_ratio > 0.85
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A log of node {{ $labels.node }} is almost full."
      - alert: SpindownUnlistedData
        expr: spindown_unlisted_volumes > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Nodes hold data that no volume lists.
      - alert: SpindownCapacityLow
        expr: spindown_placed_bytes > 0.85 * spindown_capacity_bytes
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: Volumes reserve over 85% of the disks in service.
      - alert: SpindownThinSpaceLow
        expr: >-
          spindown_placed_bytes > 0.7 * spindown_capacity_bytes
          and spindown_provisioned_bytes > spindown_capacity_bytes
          and spindown_provisioned_bytes > spindown_placed_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Thin volumes reserve over 70% of the disks, and can fill them.
      - alert: SpindownVolumeOutOfSpace
        expr: spindown_out_of_space_volumes > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Writes to thin volumes can fail for lack of space.
      - alert: SpindownScheduledSnapshotFailed
        expr: spindown_schedule_failed_volumes > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Volumes lack a scheduled snapshot.
      - alert: SpindownScheduledSnapshotsLate
        expr: spindown_schedule_delay_seconds > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Scheduled snapshots start over 10 minutes late.
      - alert: SpindownScrubOverdue
        expr: >
          (spindown_scrub_age_seconds > spindown_scrub_period_seconds
          or spindown_scrub_unknown_disks offset 3d > 0 and spindown_scrub_unknown_disks > 0)
          and spindown_scrub_period_seconds > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: A copy was not verified within the scrub period.
      - alert: SpindownReadTargetMissed
        expr: >
          sum without (volume) (increase(spindown_volume_slow_reads_total[15m]))
          / (sum without (volume) (increase(spindown_volume_reads_total[15m])) >= 1000)
          > 1 - spindown_read_latency_target_ratio
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Too many reads exceed the latency target.
      - alert: SpindownDiskCyclingTooOften
        expr: increase(spindown_disk_spin_ups_total[1d]) > 24
        labels: {severity: warning}
        annotations:
          summary: "Disk {{ $labels.disk }} of node {{ $labels.node }} spins up too often."
      - alert: SpindownShedReserveLow
        expr: >
          spindown_shed_reserve_machines < 0.3 * spindown_powered_machines
          unless (spindown_power_cap_machines or spindown_power_cap_watts)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Less than 30% of the powered servers can be shed at once.
