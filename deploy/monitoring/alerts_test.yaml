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
