# promtool test rules alerts_test.yaml
rule_files: [alerts.yaml]
evaluation_interval: 15s
tests:
  - name: a lane has no owner only if every serving node says so
    interval: 1m
    input_series:
      - {series: 'driftlog_lanes_without_owner{instance="cut-off"}', values: 3 3 3 3}
      - {series: 'driftlog_members{instance="cut-off"}', values: 1 1 1 1}
      - {series: 'driftlog_lanes_without_owner{instance="well"}', values: 0 0 2 2}
      - {series: 'driftlog_members{instance="well"}', values: 2 2 2 2}
      - {series: 'driftlog_lanes_without_owner{instance="starting"}', values: 0 0 0 0}
      - {series: 'driftlog_members{instance="starting"}', values: 0 0 0 0}
    alert_rule_test:
      - {alertname: DriftlogLaneWithoutOwner, eval_time: 1m}
      - alertname: DriftlogLaneWithoutOwner
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "2 lanes have no owner, and their partitions take no appends."}

  - name: a request that keeps failing is stuck, though its caller gives up and asks again
    interval: 1m
    input_series:
      - {series: 'driftlog_store_oldest_request_seconds{instance="a", class="collect"}', values: 20x10}
      - {series: 'driftlog_store_overdue_requests_total{instance="a", class="collect"}', values: 0+2x10}
      - {series: 'driftlog_store_overdue_requests_total{instance="a", class="catchup"}', values: 0+2x10}
      - {series: 'driftlog_store_overdue_requests_total{instance="once", class="flush"}', values: 0 9x9}
    alert_rule_test:
      - alertname: DriftlogStoreRequestStuck
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, class: collect}
            exp_annotations: {summary: "The store leaves collect requests of a undecided. Its log names the key and the error."}

  - name: a chore that hangs or keeps failing is reported, and one that failed in a short outage is not
    interval: 1m
    input_series:
      - {series: 'driftlog_chore_overdue_seconds{chore="pack"}', values: 0+60x20}
      - {series: 'driftlog_chore_failures_total{chore="sweep", cause="store"}', values: 0+4x20}
      - {series: 'driftlog_chore_failures_total{chore="collect", cause="store"}', values: 0 5x19}
    alert_rule_test:
      - {alertname: DriftlogDamagedObject, eval_time: 15m}
      - alertname: DriftlogChoreFailing
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: warning, chore: pack}
            exp_annotations: {summary: "The chore pack does not succeed. The nodes' logs name the request that the store fails."}
          - exp_labels: {severity: warning, chore: sweep}
            exp_annotations: {summary: "The chore sweep does not succeed. The nodes' logs name the request that the store fails."}

  - name: a live group that lags is noticed though its series is left out
    interval: 1m
    input_series:
      - {series: 'driftlog_group_lag_omitted_max_events{instance="a"}', values: 2000000x20}
      - {series: 'driftlog_group_lag_omitted_max_events{instance="b"}', values: 5x20}
    alert_rule_test:
      - alertname: DriftlogGroupLagNotShown
        eval_time: 16m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has too many groups to export each one's lag, and leaves out one that is 2M events behind. Run driftlog status."}

  - name: a stalled group is noticed in minutes though its coordinator changes, and one that catches up or keeps up is not
    interval: 1m
    input_series:
      - {series: 'driftlog_group_lag_seconds{instance="a", group="stalled", topic="payments"}', values: 0+60x6 stale}
      - {series: 'driftlog_group_lag_seconds{instance="b", group="stalled", topic="payments"}', values: _x7 420+60x3}
      - {series: 'driftlog_group_lag_seconds{instance="a", group="replaying", topic="payments"}', values: 9000-300x10}
      - {series: 'driftlog_group_lag_seconds{instance="a", group="sound", topic="payments"}', values: 4x10}
    alert_rule_test:
      - alertname: DriftlogGroupFallingBehind
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, group: stalled, topic: payments}
            exp_annotations: {summary: "Group stalled is 9m 0s behind in payments, and is not catching up."}

  - name: a door that is cut off or full is told from one that is neither
    interval: 1m
    input_series:
      - {series: 'driftlog_door_nodes_answering{instance="cut-off"}', values: 3 0 0 0}
      - {series: 'driftlog_door_nodes_answering{instance="full"}', values: 1 1 1 1}
      - {series: 'driftlog_door_refused_total{instance="cut-off", reason="no_node"}', values: 0 5 9 9}
      - {series: 'driftlog_door_refused_total{instance="full", reason="full"}', values: 0 0 7 7}
    alert_rule_test:
      - alertname: DriftlogDoorWithoutNodes
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: critical, instance: cut-off}
            exp_annotations: {summary: "The door cut-off reaches no node, and its clients are not served."}
      - alertname: DriftlogDoorFull
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: full, reason: full}
            exp_annotations: {summary: "The door full is at its limit of connections, and refuses clients."}

  - name: a busy reader that names no zone is named, by what it fetches from all nodes
    interval: 1m
    input_series:
      - {series: 'driftlog_zoneless_consumed_bytes_total{instance="a", client_id="ledger"}', values: 0+45000000x60}
      - {series: 'driftlog_zoneless_consumed_bytes_total{instance="b", client_id="ledger"}', values: 0+45000000x60}
      - {series: 'driftlog_zoneless_consumed_bytes_total{instance="a", client_id="quiet"}', values: 0+45000000x60}
    alert_rule_test:
      - alertname: DriftlogReaderIgnoresZones
        eval_time: 50m
        exp_alerts:
          - exp_labels: {severity: warning, client_id: ledger}
            exp_annotations: {summary: "Reader ledger fetches 1.5MB a second and names no zone, so most of that may cross zones. Give its door --zone, or set its client.rack."}

  - name: a producer that stays held back is named within a minute, and one that clears a backlog is not
    interval: 15s
    input_series:
      - {series: 'driftlog_producer_held_back_seconds{instance="a"}', values: 0 0 0 0}
      - {series: 'driftlog_producer_held_back_seconds{instance="a", client_id="checkout", address="10.0.0.7", topic="payments", partition="3", setting="batch.size", advice="Raise it."}', values: _ 4 12 21}
      - {series: 'driftlog_producer_held_back_seconds{instance="a", client_id="recovering", address="10.0.0.8", topic="payments", partition="3", setting="batch.size", advice="Raise it."}', values: _ 4 2 stale}
    alert_rule_test:
      - alertname: DriftlogProducerHeldBack
        eval_time: 45s
        exp_alerts:
          - exp_labels: {severity: warning, client_id: checkout, address: 10.0.0.7, topic: payments, partition: "3", setting: batch.size, advice: Raise it.}
            exp_annotations: {summary: "Events for payments partition 3 wait 21s in producer checkout at 10.0.0.7. Raise it."}
