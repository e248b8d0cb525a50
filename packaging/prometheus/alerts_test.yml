# Run with `promtool test rules alerts_test.yml`. Each alert is silent first and fires later.
rule_files: [alerts.yml]
evaluation_interval: 1m

tests:
  - interval: 1m
    input_series:
      - {series: 'spindown_controller_is_leader{instance="a"}', values: 1x9 0x9}
      - {series: 'spindown_controller_is_leader{instance="b"}', values: 0x19}
    alert_rule_test:
      - {alertname: SpindownNoLeader, eval_time: 10m}
      - alertname: SpindownNoLeader
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No controller leads, so failed managers are not replaced."}
  - interval: 1m
    input_series:
      - {series: 'spindown_metadata_store_up', values: 1x9 0x9}
    alert_rule_test:
      - {alertname: SpindownMetadataStoreDown, eval_time: 10m}
      - alertname: SpindownMetadataStoreDown
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The leader cannot reach etcd."}
  - interval: 1m
    input_series:
      - {series: 'spindown_volume_blocked{volume="share"}', values: 0x9 1x9}
    alert_rule_test:
      - {alertname: SpindownVolumeBlocked, eval_time: 12m}
      - alertname: SpindownVolumeBlocked
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: critical, volume: share}
            exp_annotations: {summary: "Requests of volume share are waiting."}
  - interval: 1m
    input_series:
      - {series: 'spindown_power_watts', values: 900x9 1100x9}
      - {series: 'spindown_power_cap_watts', values: 1000x19}
    alert_rule_test:
      - {alertname: SpindownPowerCapExceeded, eval_time: 11m}
      - alertname: SpindownPowerCapExceeded
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The cluster exceeds its power cap."}
  - interval: 1m
    input_series:
      - {series: 'spindown_powered_machines', values: 7x9 8x9}
      - {series: 'spindown_power_cap_machines', values: 7x19}
    alert_rule_test:
      - {alertname: SpindownPowerCapExceeded, eval_time: 11m}
      - alertname: SpindownPowerCapExceeded
        eval_time: 13m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "The cluster exceeds its power cap."}
  - interval: 1m
    input_series:
      - {series: 'spindown_power_emergency', values: 0x9 1x9}
    alert_rule_test:
      - {alertname: SpindownPowerEmergency, eval_time: 9m}
      - alertname: SpindownPowerEmergency
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "A power emergency has stopped the cluster."}
  - interval: 1m
    input_series:
      - {series: 'spindown_volume_missing_replicas{volume="share"}', values: 0x9 1x39}
    alert_rule_test:
      - {alertname: SpindownVolumeDegraded, eval_time: 39m}
      - alertname: SpindownVolumeDegraded
        eval_time: 41m
        exp_alerts:
          - exp_labels: {severity: warning, volume: share}
            exp_annotations: {summary: "Volume share lacks a replica."}
  - interval: 1m
    input_series:
      - {series: 'spindown_volume_single_rack_home_bytes{volume="share"}', values: 0x9 4096x19}
      - {series: 'spindown_volume_single_rack_records{volume="share"}', values: 0x9 0x19}
    alert_rule_test:
      - {alertname: SpindownDataInOneRack, eval_time: 19m}
      - alertname: SpindownDataInOneRack
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: warning, volume: share}
            exp_annotations: {summary: "The loss of one rack would destroy data of volume share."}
  - interval: 1m
    input_series:
      - {series: 'spindown_volume_single_rack_home_bytes{volume="share"}', values: 0x9 0x19}
      - {series: 'spindown_volume_single_rack_records{volume="share"}', values: 0x9 1x19}
    alert_rule_test:
      - {alertname: SpindownDataInOneRack, eval_time: 19m}
      - alertname: SpindownDataInOneRack
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: warning, volume: share}
            exp_annotations: {summary: "The loss of one rack would destroy data of volume share."}
  - interval: 1m
    input_series:
      - {series: 'spindown_node_failed{node="n01"}', values: 0x9 1x9}
    alert_rule_test:
      - {alertname: SpindownNodeFailed, eval_time: 14m}
      - alertname: SpindownNodeFailed
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, node: n01}
            exp_annotations: {summary: "Node n01 has failed."}
  - interval: 1m
    input_series:
      - {series: 'spindown_disks{state="failed"}', values: 0x9 2x9}
      - {series: 'spindown_disks{state="off"}', values: 12x19}
    alert_rule_test:
      - {alertname: SpindownDiskFailed, eval_time: 9m}
      - alertname: SpindownDiskFailed
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, state: failed}
            exp_annotations: {summary: "2 disks have failed."}
  - interval: 1m
    input_series:
      - {series: 'spindown_node_bmc_silent{node="n01"}', values: 0x9 1x9}
    alert_rule_test:
      - {alertname: SpindownBmcSilent, eval_time: 14m}
      - alertname: SpindownBmcSilent
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, node: n01}
            exp_annotations: {summary: "The BMC of node n01 does not answer."}
  - interval: 1m
    input_series:
      - {series: 'spindown_node_slow{node="n01"}', values: 0x9 1x19}
      - {series: 'spindown_node_slow_disks{node="n02"}', values: 0x9 2x19}
    alert_rule_test:
      - {alertname: SpindownNodeSlow, eval_time: 19m}
      - alertname: SpindownNodeSlow
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: warning, node: n01}
            exp_annotations: {summary: "Node n01 is slower than its peers."}
      - {alertname: SpindownDiskSlow, eval_time: 19m}
      - alertname: SpindownDiskSlow
        eval_time: 21m
        exp_alerts:
          - exp_labels: {severity: warning, node: n02}
            exp_annotations: {summary: "A disk of node n02 is slower than its peers."}
  - interval: 1m
    input_series:
      - {series: 'spindown_node_bmc_rejected{node="n01"}', values: 0x9 1x9}
      - {series: 'spindown_unmetered_machines', values: 1x19}
      - {series: 'spindown_power_cap_watts', values: _x10 1000x9}
    alert_rule_test:
      - {alertname: SpindownBmcRejected, eval_time: 14m}
      - alertname: SpindownBmcRejected
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, node: n01}
            exp_annotations: {summary: "The BMC URL of node n01 may lead to another server."}
      - {alertname: SpindownPowerCapUnmetered, eval_time: 9m}
      - alertname: SpindownPowerCapUnmetered
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The watt cap relies on estimates for 1 servers."}
  - interval: 1m
    input_series:
      - {series: 'spindown_node_log_fill_ratio{node="n01"}', values: 0.8x19 0.9x19}
    alert_rule_test:
      - {alertname: SpindownLogAlmostFull, eval_time: 29m}
      - alertname: SpindownLogAlmostFull
        eval_time: 31m
        exp_alerts:
          - exp_labels: {severity: warning, node: n01}
            exp_annotations: {summary: "A log of node n01 is almost full."}
  - interval: 1m
    input_series:
      - {series: 'spindown_volume_reads_total{volume="share"}', values: 0+1000x90}
      - {series: 'spindown_volume_slow_reads_total{volume="share"}', values: 0+5x39 200+50x50}
      - {series: 'spindown_read_latency_target_ratio', values: 0.99x90}
    alert_rule_test:
      - {alertname: SpindownReadTargetMissed, eval_time: 40m}
      - alertname: SpindownReadTargetMissed
        eval_time: 70m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Too many reads exceed the latency target."}
  - interval: 1m
    input_series:
      - {series: 'spindown_disk_spin_ups_total{node="n01",disk="3"}', values: 0+1x40}
    alert_rule_test:
      - {alertname: SpindownDiskCyclingTooOften, eval_time: 12m}
      - alertname: SpindownDiskCyclingTooOften
        eval_time: 30m
        exp_alerts:
          - exp_labels: {severity: warning, node: n01, disk: "3"}
            exp_annotations: {summary: "Disk 3 of node n01 spins up too often."}
  - interval: 1m
    input_series:
      - {series: 'spindown_shed_reserve_machines', values: 0x59}
      - {series: 'spindown_powered_machines', values: 10x59}
      - {series: 'spindown_power_cap_machines', values: 10x29 stale}
    alert_rule_test:
      - {alertname: SpindownShedReserveLow, eval_time: 40m}
      - alertname: SpindownShedReserveLow
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Less than 30% of the powered servers can be shed at once."}
  - interval: 1m
    input_series:
      - {series: 'spindown_gateway_up{name="m1/10.0.0.1:10809"}', values: 1x4 0x5}
    alert_rule_test:
      - {alertname: SpindownGatewayDown, eval_time: 5m}
      - alertname: SpindownGatewayDown
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, name: "m1/10.0.0.1:10809"}
            exp_annotations: {summary: "Gateway m1/10.0.0.1:10809 is down."}
  - interval: 1m
    input_series:
      - {series: 'spindown_unlisted_volumes', values: 0x9 1x40}
    alert_rule_test:
      - {alertname: SpindownUnlistedData, eval_time: 35m}
      - alertname: SpindownUnlistedData
        eval_time: 45m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Nodes hold data that no volume lists."}
  - interval: 1m
    input_series:
      - {series: 'spindown_capacity_bytes', values: 100x90}
      - {series: 'spindown_placed_bytes', values: 80x39 90x50}
    alert_rule_test:
      - {alertname: SpindownCapacityLow, eval_time: 60m}
      - alertname: SpindownCapacityLow
        eval_time: 75m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Volumes reserve over 85% of the disks in service."}
  - interval: 1m
    input_series:
      - {series: 'spindown_capacity_bytes', values: 100x30}
      - {series: 'spindown_provisioned_bytes', values: 150x30}
      - {series: 'spindown_placed_bytes', values: 60x9 75x20}
      - {series: 'spindown_out_of_space_volumes', values: 0x19 2x10}
    alert_rule_test:
      - {alertname: SpindownThinSpaceLow, eval_time: 14m}
      - alertname: SpindownThinSpaceLow
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: Thin volumes reserve over 70% of the disks, and can fill them.
      - {alertname: SpindownVolumeOutOfSpace, eval_time: 19m}
      - alertname: SpindownVolumeOutOfSpace
        eval_time: 22m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Writes to thin volumes can fail for lack of space."}
  - interval: 1m
    input_series:
      - {series: 'spindown_etcd_member_up{member="m1"}', values: 1x9 0x9}
    alert_rule_test:
      - {alertname: SpindownEtcdMemberDown, eval_time: 14m}
      - alertname: SpindownEtcdMemberDown
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, member: m1}
            exp_annotations: {summary: "etcd member m1 is unhealthy."}
  - interval: 1m
    input_series:
      - {series: 'spindown_controller_is_leader{instance="a"}', values: 1x19}
      - {series: 'spindown_controller_is_leader{instance="b"}', values: 0x9 stale}
    alert_rule_test:
      - {alertname: SpindownNoStandbyController, eval_time: 14m}
      - alertname: SpindownNoStandbyController
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Only one controller is running."}
  - interval: 1m
    input_series:
      - {series: 'spindown_scrub_period_seconds', values: 3600x150}
      - {series: 'spindown_scrub_age_seconds', values: 0+60x150}
    alert_rule_test:
      - {alertname: SpindownScrubOverdue, eval_time: 110m}
      - alertname: SpindownScrubOverdue
        eval_time: 130m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A copy was not verified within the scrub period."}
  - interval: 1m
    input_series:
      - {series: 'spindown_schedule_failed_volumes', values: 0x9 2x20}
      - {series: 'spindown_schedule_delay_seconds', values: 0+60x30}
    alert_rule_test:
      - {alertname: SpindownScheduledSnapshotFailed, eval_time: 12m}
      - {alertname: SpindownScheduledSnapshotsLate, eval_time: 12m}
      - alertname: SpindownScheduledSnapshotFailed
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Volumes lack a scheduled snapshot."}
      - alertname: SpindownScheduledSnapshotsLate
        eval_time: 20m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Scheduled snapshots start over 10 minutes late."}
  - interval: 1m
    input_series:
      - {series: 'spindown_broken_links', values: _x9 2x9}
    alert_rule_test:
      - {alertname: SpindownLinkBroken, eval_time: 8m}
      - alertname: SpindownLinkBroken
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A node or a gateway cannot reach a running peer."}
  - interval: 1m
    input_series:
      - {series: 'spindown_certificate_expiry_timestamp_seconds{host="s1"}', values: 2592300x9}
    alert_rule_test:
      - {alertname: SpindownCertificateExpires, eval_time: 4m}
      - alertname: SpindownCertificateExpires
        eval_time: 6m
        exp_alerts:
          - exp_labels: {severity: warning, host: s1}
            exp_annotations: {summary: "A certificate of host s1 expires within 30 days."}
