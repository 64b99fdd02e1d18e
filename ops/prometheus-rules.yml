# The health of the monitor itself. Broken rules and stalled nodes come from ./obligo alert.
# These assume one cluster for each Prometheus.
groups:
  - name: obligo-figures
    rules:
      - record: obligo:message_share
        expr: sum(rate(obligo_sent_messages_total[1m])) / sum(rate(obligo_events_total[1m]))

      # An upper bound while obligo_bare_events_total rises.
      - record: obligo:byte_share:estimate
        expr: |
          sum(rate(obligo_sent_bytes_total{kind="monitoring"}[1m]))
            / sum(rate(obligo_estimated_central_bytes_total[1m]))

      - record: obligo:lean_share:estimate
        expr: |
          sum(rate(obligo_sent_bytes_total{kind="monitoring"}[1m]))
            / sum(rate(obligo_estimated_lean_central_bytes_total[1m]))

      - record: obligo:delay_seconds:estimate
        expr: |
          clamp_min(
            max by (statistic) (obligo_verdict_origin_seconds) - scalar(quantile(0.5, obligo_ledger_origin_seconds)), 0)

  - name: obligo-alerts
    rules:
      - alert: ObligoProcessDown
        expr: up{job="obligo"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer. One more failure stops what it holds replicas of"

      - alert: ObligoReplicaNotServing
        expr: obligo_serving == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The replica of {{ $labels.replica }} at {{ $labels.instance }} neither leads nor follows"

      - alert: ObligoMonitorFailed
        expr: sum by (replica) (increase(obligo_monitor_failures_total[10m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The monitor of {{ $labels.replica }} failed and was replaced. The process's log says why"

      - alert: ObligoStreamSpoiled
        expr: obligo_spoiled_streams > 0 or increase(obligo_malformed_messages_total[10m]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.replica }} got a malformed message, whose sender its log names. Their session begins again by itself, but this is a defect, and verdicts are late if it recurs"

      - alert: ObligoLateMatch
        expr: sum by (replica) (increase(obligo_late_matches_total[10m])) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.replica }} got a match after a watermark had denied it, so a verdict may be wrong. This is a defect, and the process's log names the epoch"

      - alert: ObligoRuleCostly
        expr: obligo_costly_rules > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "A rule of {{ $labels.owner }} is late because of what it costs, and ./obligo status names it. Narrow its key or its window, or remove it. To give up its open instances too, add --abandon RULE to ./obligo rules apply"

      # No node is behind another when all ledgers stop together.
      - alert: ObligoNoEpochs
        expr: sum(changes(obligo_saved_epoch[1m])) == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: No ledger has ended an epoch for two minutes

      - alert: ObligoVerdictsLate
        expr: obligo:delay_seconds:estimate{statistic="p99"} > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Verdicts take longer than five epochs of 100 ms

      - alert: ObligoVerdictsUndecided
        expr: sum(increase(obligo_verdicts_total{verdict="undecided"}[5m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: Gaps, closed nodes or changed rules have left instances undecided
