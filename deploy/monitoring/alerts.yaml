# Prometheus rules for one cluster, whose nodes are scraped as job "driftlog" and its doors as another. docs/monitoring.md says what to do about each.
groups:
  - name: driftlog
    rules:
      - alert: DriftlogDown
        expr: absent(up{job="driftlog"} == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: No node answers.}

      # One node that is cut off sees no owners either, so this goes by the one that sees the most.
      - alert: DriftlogLaneWithoutOwner
        expr: min(driftlog_lanes_without_owner and driftlog_members > 0) > 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} lanes have no owner, and their partitions take no appends."}

      - alert: DriftlogStoreSilent
        expr: driftlog_store_silence_seconds > 10
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot reach the store, and refuses appends."}

      - alert: DriftlogNodeUnfit
        expr: avg_over_time(driftlog_unfit[5m]) > 0.5
        labels: {severity: warning}
        for: 1m
        annotations: {summary: "{{ $labels.instance }} is {{ $labels.why }}, and has given up some or all of its work. Its log says what to check."}

      # Old data is meant to wait while the store throttles. A caller with a deadline keeps the oldest request young, hence the count.
      - alert: DriftlogStoreRequestStuck
        expr: |
          max by (instance, class) (driftlog_store_oldest_request_seconds) > 120
            or sum by (instance, class) (rate(driftlog_store_overdue_requests_total{class!="catchup"}[3m])) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The store leaves {{ $labels.class }} requests of {{ $labels.instance }} undecided. Its log names the key and the error."}

      - alert: DriftlogCredentialsNotRenewed
        expr: rate(driftlog_store_credential_renewals_total{outcome="error"}[2m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot renew its credentials for the store."}

      - alert: DriftlogStoreClockDoubted
        expr: driftlog_store_clock_doubted == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not believe the store's clock, and lets nothing expire."}

      - alert: DriftlogNodeNotServing
        expr: driftlog_not_serving_seconds > 60
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} runs and does not serve ({{ $labels.reason }}). Its /readyz says why."}

      - alert: DriftlogLogWillExpire
        expr: increase(driftlog_store_expiring_puts_total[15m]) > 0
        labels: {severity: critical}
        annotations: {summary: "A lifecycle rule of the bucket will delete what {{ $labels.instance }} writes. Remove the rule."}

      - alert: DriftlogDamagedObject
        expr: increase(driftlog_chore_failures_total{cause="damage"}[15m]) > 0
        labels: {severity: critical}
        annotations: {summary: "An object is missing or damaged. The log of {{ $labels.instance }} names it."}

      # A lane's new owner starts from zero, and a long sweep succeeds between its failures, hence the count.
      - alert: DriftlogChoreFailing
        expr: |
          max by (chore) (driftlog_chore_overdue_seconds) > 120
            or sum by (chore) (rate(driftlog_chore_failures_total{cause="store"}[3m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The chore {{ $labels.chore }} does not succeed. The nodes' logs name the request that the store fails."}

      - alert: DriftlogUnreadableWrite
        expr: increase(driftlog_unreadable_writes_total[15m]) > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} held back an object that could not have been read. Nothing is lost, but this is a bug."}

      - alert: DriftlogWriteVersionBehind
        expr: max(driftlog_write_version) < min(driftlog_newest_version > 0)
        for: 1d
        labels: {severity: warning}
        annotations: {summary: 'The nodes have had a newer build for a day. Unless you mean to go back, run "driftlog upgrade".'}

      # A long takeover costs a few, once.
      - alert: DriftlogCannotForward
        expr: rate(driftlog_unforwarded_appends_total[1m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} keeps refusing appends that it cannot get to their owner."}

      - alert: DriftlogSlowAcks
        expr: histogram_quantile(0.99, sum by (le) (rate(driftlog_ack_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The slowest 1% of acks take over {{ $value | humanizeDuration }}."}

      - alert: DriftlogStoreRefusesFlushes
        expr: |
          sum(rate(driftlog_store_requests_total{class="flush", outcome=~"throttled|error"}[5m]))
            / sum(rate(driftlog_store_requests_total{class="flush"}[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The store fails or throttles {{ $value | humanizePercentage }} of flushes."}

      - alert: DriftlogFrequentTakeovers
        expr: sum(increase(driftlog_takeovers_total{role="watch"}[10m])) > 5 * max(driftlog_lanes)
        for: 10m
        labels: {severity: warning}
        annotations: {summary: Lanes lose their owners again and again.}

      - alert: DriftlogPackingBehind
        expr: rate(driftlog_pack_throttles_total[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "Appends on {{ $labels.instance }} wait for packing."}

      - alert: DriftlogOverMemory
        expr: process_resident_memory_bytes > driftlog_memory_limit_bytes
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} is over its --memory."}

      - alert: DriftlogShardFull
        expr: driftlog_full_shards > 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has no room for some consumer groups or transactions to grow. Its log names one."}

      # A producer clears the backlog of an outage sooner.
      - alert: DriftlogProducerHeldBack
        expr: max by (client_id, address, topic, partition, setting, advice) (driftlog_producer_held_back_seconds) > 0
        for: 20s
        labels: {severity: warning}
        annotations: {summary: "Events for {{ $labels.topic }} partition {{ $labels.partition }} wait {{ $value | humanizeDuration }} in producer {{ $labels.client_id }} at {{ $labels.address }}. {{ $labels.advice }}"}

      # In three zones, a megabyte a second costs $32 a month.
      - alert: DriftlogReaderIgnoresZones
        expr: sum by (client_id) (rate(driftlog_zoneless_consumed_bytes_total[10m])) > 1e6
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Reader {{ $labels.client_id }} fetches {{ $value | humanize }}B a second and names no zone, so most of that may cross zones. Give its door --zone, or set its client.rack."}

      # The series moves with the group's coordinator, so each step looks back over a change of that.
      - alert: DriftlogGroupFallingBehind
        expr: |
          max by (group, topic) (max_over_time(driftlog_group_lag_seconds[1m])) > 300
            and deriv(max by (group, topic) (driftlog_group_lag_seconds)[5m:15s]) > -0.1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} is {{ $value | humanizeDuration }} behind in {{ $labels.topic }}, and is not catching up."}

      # This one also covers a group that has been without members for over a day.
      - alert: DriftlogGroupFarBehind
        expr: |
          max by (group, topic) (driftlog_group_lag_events) > 1e6
            and max by (group, topic) (deriv(driftlog_group_lag_events[10m])) > 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} is {{ $value | humanize }} events behind in {{ $labels.topic }}, and losing ground."}

      - alert: DriftlogGroupLagNotShown
        expr: driftlog_group_lag_omitted_max_events > 1e6
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has too many groups to export each one's lag, and leaves out one that is {{ $value | humanize }} events behind. Run driftlog status."}

      - alert: DriftlogDoorWithoutNodes
        expr: driftlog_door_nodes_answering == 0
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "The door {{ $labels.instance }} reaches no node, and its clients are not served."}

      - alert: DriftlogDoorFull
        expr: increase(driftlog_door_refused_total{reason="full"}[5m]) > 0
        labels: {severity: warning}
        annotations: {summary: "The door {{ $labels.instance }} is at its limit of connections, and refuses clients."}
