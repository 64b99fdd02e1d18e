# promtool test rules prometheus-rules.test.yml
rule_files: [prometheus-rules.yml]
evaluation_interval: 30s

tests:
  - name: a healthy cluster has its figures and no alert
    interval: 30s
    input_series:
      - {series: 'up{job="obligo", instance="a"}', values: 1x20}
      - {series: 'obligo_serving{replica="a"}', values: 1x20}
      - {series: 'obligo_monitor_failures_total{replica="a"}', values: 0x20}
      - {series: 'obligo_saved_epoch{node="a"}', values: 0+300x20}
      - {series: 'obligo_saved_epoch{node="closed"}', values: 7x20}
      - {series: 'obligo_closed{node="closed"}', values: 1x20}
      - {series: 'obligo_leading{replica="a", instance="a"}', values: 1x20}
      - {series: 'obligo_leading{replica="a", instance="b"}', values: 0x20}
      - {series: 'obligo_alerter_heard{instance="a"}', values: 0x20}
      - {series: 'obligo_alerter_heard{instance="b"}', values: 1x20}
      - {series: 'obligo_events_total{node="a"}', values: 0+4800x20}
      - {series: 'obligo_sent_messages_total{kind="monitoring"}', values: 0+120x20}
      - {series: 'obligo_sent_messages_total{kind="copy"}', values: 0+180x20}
      - {series: 'obligo_sent_bytes_total{kind="monitoring"}', values: 0+300x20}
      - {series: 'obligo_sent_bytes_total{kind="copy"}', values: 0+9000x20}
      - {series: 'obligo_estimated_central_bytes_total{node="a"}', values: 0+4800x20}
      - {series: 'obligo_estimated_lean_central_bytes_total{node="a"}', values: 0+2400x20}
      - {series: 'obligo_ledger_origin_seconds{node="a"}', values: 1000x20}
      - {series: 'obligo_ledger_origin_seconds{node="b"}', values: 1000x20}
      - {series: 'obligo_ledger_origin_seconds{node="late"}', values: 1009x20}
      - {series: 'obligo_verdict_origin_seconds{partition="0", statistic="p99"}', values: 1000.25x20}
      - {series: 'obligo_verdict_origin_seconds{partition="1", statistic="p99"}', values: 1000.125x20}
    promql_expr_test:
      - {expr: "obligo:message_share + 0", eval_time: 9m, exp_samples: [{value: 0.0625}]}
      - {expr: "obligo:byte_share:estimate + 0", eval_time: 9m, exp_samples: [{value: 0.0625}]}
      - {expr: "obligo:lean_share:estimate + 0", eval_time: 9m, exp_samples: [{value: 0.125}]}
      - expr: obligo:delay_seconds:estimate + 0
        eval_time: 9m
        exp_samples: [{labels: '{statistic="p99"}', value: 0.25}]
      - expr: count by (alertname) (ALERTS)
        eval_time: 9m
        exp_samples: [{labels: '{alertname="ObligoWatchdog"}', value: 1}]

  - name: a source's lateness is no delay
    interval: 30s
    input_series:
      - {series: 'obligo_ledger_origin_seconds{node="a"}', values: 1000x20}
      - {series: 'obligo_ledger_origin_seconds{node="b"}', values: 1000x20}
      - {series: 'obligo_ledger_origin_seconds{node="patient"}', values: 1009x20}
      - {series: 'obligo_source_lateness_seconds{node="patient"}', values: 10x20}
      - {series: 'obligo_verdict_origin_seconds{partition="0", statistic="p99"}', values: 1009.25x20}
    promql_expr_test:
      - expr: obligo:delay_seconds:estimate + 0
        eval_time: 9m
        exp_samples: [{labels: '{statistic="p99"}', value: 0.25}]

  - name: nor does it hide the delay of a rule that reads only a quicker source
    interval: 30s
    input_series:
      - {series: 'obligo_ledger_origin_seconds{node="a"}', values: 1000x20}
      - {series: 'obligo_ledger_origin_seconds{node="quick"}', values: 1001x20}
      - {series: 'obligo_ledger_origin_seconds{node="patient"}', values: 1009x20}
      - {series: 'obligo_tier_ledger_origin_seconds{node="a", tier="-1"}', values: 1000x20}
      - {series: 'obligo_tier_ledger_origin_seconds{node="a", tier="1000"}', values: 1000x20}
      - {series: 'obligo_tier_ledger_origin_seconds{node="quick", tier="1000"}', values: 1001x20}
      - {series: 'obligo_source_lateness_seconds{node="quick"}', values: 1x20}
      - {series: 'obligo_source_lateness_seconds{node="patient"}', values: 10x20}
      - {series: 'obligo_verdict_origin_seconds{partition="0", statistic="p99"}', values: 1009.25x20}
      - {series: 'obligo_tier_verdict_origin_seconds{partition="0", statistic="p99", tier="-1"}', values: 1000.125x20}
      - {series: 'obligo_tier_verdict_origin_seconds{partition="0", statistic="p99", tier="1000"}', values: 1005x20}
    promql_expr_test:
      - expr: obligo:delay_seconds:estimate + 0
        eval_time: 9m
        exp_samples: [{labels: '{statistic="p99"}', value: 4}]

  - name: each trouble raises its alert
    interval: 30s
    input_series:
      - {series: 'up{job="obligo", instance="a"}', values: 0x20}
      - {series: 'obligo_serving{replica="b"}', values: 0x20}
      - {series: 'obligo_monitor_failures_total{replica="b"}', values: 0x10 1x10}
      - {series: 'obligo_malformed_messages_total{replica="b"}', values: 0x10 1x10}
      - {series: 'obligo_late_matches_total{replica="b"}', values: 0x10 1x10}
      - {series: 'obligo_saved_epoch{node="b"}', values: 7x20}
      - {series: 'obligo_saved_epoch{node="c"}', values: 7x20}
      - {series: 'obligo_verdicts_total{verdict="undecided"}', values: 0+5x20}
      - {series: 'obligo_ledger_origin_seconds{node="b"}', values: 1000x20}
      - {series: 'obligo_verdict_origin_seconds{partition="0", statistic="p99"}', values: 1002x20}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 9m
        exp_samples:
          - {labels: '{alertname="ObligoProcessDown"}', value: 1}
          - {labels: '{alertname="ObligoReplicaNotServing"}', value: 1}
          - {labels: '{alertname="ObligoMonitorFailed"}', value: 1}
          - {labels: '{alertname="ObligoStreamSpoiled"}', value: 1}
          - {labels: '{alertname="ObligoLateMatch"}', value: 1}
          - {labels: '{alertname="ObligoNoEpochs"}', value: 2}
          - {labels: '{alertname="ObligoWatchdog"}', value: 1}
          - {labels: '{alertname="ObligoVerdictsLate"}', value: 1}
          - {labels: '{alertname="ObligoVerdictsUndecided"}', value: 1}

  - name: whatever stops verdicts or pages at one minute has its alert before three
    interval: 10s
    input_series:
      - {series: 'obligo_serving{replica="a"}', values: 1x30}
      - {series: 'obligo_leading{replica="cut off"}', values: 1x5 0x25}
      - {series: 'obligo_leading{replica="all gone"}', values: 1x5 stale}
      - {series: 'obligo_saved_epoch{node="a"}', values: 0+100x30}
      - {series: 'obligo_saved_epoch{node="silent"}', values: 0+100x6 600x24}
      - {series: 'obligo_trouble{subject="a", cause="monitor_silent"}', values: _x6 1x3 stale}
      - {series: 'obligo_trouble{subject="a", cause="behind"}', values: _x11 1x19}
      - {series: obligo_alerter_heard, values: 1x10 0x20}
      - {series: obligo_disk_sync_seconds, values: 0x6 1x24}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 150s
        exp_samples:
          - {labels: '{alertname="ObligoWatchdog"}', value: 1}
          - {labels: '{alertname="ObligoNoLeader"}', value: 2}
          - {labels: '{alertname="ObligoNoEpochs"}', value: 1}
          - {labels: '{alertname="ObligoVerdictsHeldUp"}', value: 1}
          - {labels: '{alertname="ObligoAlerterSilent"}', value: 1}
          - {labels: '{alertname="ObligoDiskSlow"}', value: 1}

  - name: a cluster that cannot be scraped at all pages
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", severity="page"})
        eval_time: 90s
        exp_samples: [{labels: '{alertname="ObligoNotScraped"}', value: 1}]

  - name: a wrong clock raises a ticket, and holds up no verdicts
    interval: 10s
    input_series:
      - {series: obligo_serving, values: 1x30}
      - {series: 'obligo_trouble{subject="a", cause="wrong_clock"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing", subject="a"})
        eval_time: 150s
        exp_samples: [{labels: '{alertname="ObligoClockWrong"}', value: 1}]

  - name: a node that saves none of its records raises an alert, unless it is quiet
    interval: 1m
    input_series:
      - {series: 'obligo_source_records_total{node="misfit", outcome="passed_over"}', values: 0+60x30}
      - {series: 'obligo_source_records_total{node="misfit", outcome="saved"}', values: 0x30}
      - {series: 'obligo_source_records_total{node="renamed", outcome="passed_over"}', values: 0+60x30}
      - {series: 'obligo_source_records_total{node="renamed", outcome="saved"}', values: 0+600x10 6000x19}
      - {series: 'obligo_source_records_total{node="quiet", outcome="passed_over"}', values: 0+60x30}
      - {series: 'obligo_source_records_total{node="quiet", outcome="saved"}', values: 0+1x10 10x19}
    promql_expr_test:
      - expr: count by (node) (ALERTS{alertstate="firing", alertname="ObligoRecordsPassedOver"})
        eval_time: 25m
        exp_samples: [{labels: '{node="misfit"}', value: 1}, {labels: '{node="renamed"}', value: 1}]

  - name: late events page, and hold up no verdicts
    interval: 10s
    input_series:
      - {series: obligo_serving, values: 1x30}
      - {series: 'obligo_trouble{subject="a", cause="late_events"}', values: 1x30}
    promql_expr_test:
      - expr: count by (alertname, severity) (ALERTS{alertstate="firing", subject="a"})
        eval_time: 150s
        exp_samples: [{labels: '{alertname="ObligoEventsLate", severity="page"}', value: 1}]
