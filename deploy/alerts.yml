# For one cluster. docs/operations.md says what to do about each.
groups:
  - name: reprise
    rules:
      - alert: RepriseNodeDown
        expr: up{job="reprise"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} does not answer"}
      - alert: RepriseAgentDown
        expr: max by (agent) (reprise_agent_up) == 0
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.agent }} does not report"}
      - alert: RepriseNodeUnhealthy
        expr: reprise_problems > 0
        for: 2m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} reports a problem; run reprise cluster"}
      # A node's series vanish with it, and a comparison with no series yields nothing.
      - alert: RepriseClusterDown
        expr: absent(reprise_replica_leader{lane="0"})
        for: 20s
        labels: {severity: page}
        annotations: {summary: "No replica of the control lane answers"}
      - alert: RepriseLaneWithoutLeader
        expr: group by (lane) (last_over_time(reprise_replica_leader[1h])) unless on (lane) reprise_replica_leader == 1
        for: 20s
        labels: {severity: page}
        annotations: {summary: "Lane {{ $labels.lane }} takes no inputs"}
      - alert: RepriseReplicaUnhealthy
        expr: min by (lane, replica) (reprise_lane_replica_healthy) == 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Lane {{ $labels.lane }} runs without {{ $labels.replica }}"}
      - alert: RepriseVerificationStalled
        expr: delta(max(reprise_verified_epoch)[1m:10s]) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No new epoch hashes, telemetry or checkpoints"}
      - alert: RepriseCopiesDisagree
        expr: max by (lane, shard) (reprise_shard_quarantined) == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "The copies of shard {{ $labels.shard }} of lane {{ $labels.lane }} disagree"}
      - alert: RepriseLaneSaturated
        expr: max by (lane) (rate(reprise_lane_bytes_total[5m])) > 30e6
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Lane {{ $labels.lane }} takes more than its leader's link is likely to carry"}
      - alert: RepriseShardSaturated
        expr: max by (lane, shard) (reprise_shard_cores) > 0.8
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "Shard {{ $labels.shard }} of lane {{ $labels.lane }} is close to its one core"}
      - alert: RepriseDiskFillingInDays
        expr: 0 < reprise_disk_lasts_seconds < 4 * 86400
        for: 90m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.instance }} has disk for {{ $value | humanizeDuration }} at its recent rate"}
      - alert: RepriseDiskFilling
        expr: predict_linear(reprise_disk_free_bytes{role="journal"}[30m], 6 * 3600) < 0 or reprise_disk_free_bytes < 4 * 2 ^ 30
        for: 10m
        labels: {severity: page}
        annotations: {summary: "{{ $labels.instance }} is running out of disk"}
      - alert: RepriseClockWrong
        expr: max(reprise_wrong_clocks) > 0
        for: 15s
        labels: {severity: page}
        annotations: {summary: "{{ $value }} clocks differ from logical time; reprise cluster names them"}
      - alert: RepriseCredentialsExpiring
        expr: min by (holder) (reprise_credentials_expiry_timestamp_seconds) - time() < 60 * 86400
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "The credentials of {{ $labels.holder }} expire within 60 days"}
      # Every control replica counts the same, and the median passes over one that has just restarted.
      - alert: RepriseReservedTimeLost
        expr: sum by (provider) (quantile by (provider, cause) (0.5, increase(reprise_reserved_lost_seconds_total[5m]))) > 60
        labels: {severity: page}
        annotations: {summary: "The devices of {{ $labels.provider }} have lost {{ $value | humanizeDuration }} of reserved time in five minutes"}
      - alert: RepriseQueueStranded
        expr: min by (provider) (reprise_queue_stranded_requests) > 0 unless on (provider) reprise_device_state{state=~"free|reserved"}
        for: 1m
        labels: {severity: page}
        annotations: {summary: "No device of {{ $labels.provider }} is up, and {{ $value }} requests have no other"}
      - alert: RepriseDeviceDown
        expr: group by (provider, device) (reprise_device_state{state="down"})
        for: 10m
        labels: {severity: ticket}
        annotations: {summary: "{{ $labels.device }} is down"}
      - alert: RepriseLaneAwaitsLost
        expr: max by (lane) (reprise_replica_awaits_lost) == 1
        for: 20s
        labels: {severity: page}
        annotations: {summary: "Lane {{ $labels.lane }} waits for a node; start it, or if it is gone, run reprise cluster lost"}
      - alert: RepriseDiskSlow
        expr: rate(reprise_stage_seconds_sum{stage="log"}[1m]) / rate(reprise_stage_seconds_count{stage="log"}[1m]) > 0.1
        for: 1m
        labels: {severity: ticket}
        annotations: {summary: "A write to the log of {{ $labels.instance }} takes {{ $value | humanizeDuration }}"}
      - alert: RepriseArchiveBehind
        expr: min by (lane) (reprise_replica_archive_lag_seconds) > 20
        for: 30s
        labels: {severity: ticket}
        annotations: {summary: "A restore would lose the last {{ $value | humanizeDuration }} of lane {{ $labels.lane }}"}
