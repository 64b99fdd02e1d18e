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

      # An epoch ends when the median ledger ends it, but not before every source has, by its own lateness.
      # Verdicts that read only sources with a shorter lateness, or none, are also timed by those nodes alone: their tier.
      - record: obligo:delay_seconds:estimate
        expr: |
          clamp_min(max by (statistic) (
            (max by (statistic) (obligo_verdict_origin_seconds)
              - scalar(max(quantile(0.5, obligo_ledger_origin_seconds)
                or (obligo_ledger_origin_seconds and on (node) obligo_source_lateness_seconds))))
            or (max by (statistic, tier) (obligo_tier_verdict_origin_seconds)
              - on (tier) group_left max by (tier) (quantile by (tier) (0.5, obligo_tier_ledger_origin_seconds)
                or (obligo_tier_ledger_origin_seconds and on (node) obligo_source_lateness_seconds)))), 0)

  - name: obligo-alerts
    rules:
      # Send this to a service that pages when it stops coming: only that can tell of a dead Prometheus or Alertmanager.
      - alert: ObligoWatchdog
        expr: vector(1)
        labels: {severity: none}
        annotations:
          runbook: docs/runbook.md#alerts-or-metrics-have-stopped
          summary: This always fires, to show that alerts get through

      - alert: ObligoNotScraped
        expr: absent(obligo_serving)
        for: 1m
        labels: {severity: page}
        annotations:
          runbook: docs/runbook.md#alerts-or-metrics-have-stopped
          summary: No process gives its metrics. All are down, or the targets, the token or the certificate are wrong

      - alert: ObligoAlerterSilent
        expr: max(obligo_alerter_heard) == 0
        for: 20s
        labels: {severity: page}
        annotations:
          runbook: docs/runbook.md#alerts-or-metrics-have-stopped
          summary: Broken rules page nobody. ./obligo alert is not running, or cannot read the log, reach Alertmanager or save its cursor

      # The range remembers a group all of whose processes are gone.
      - alert: ObligoNoLeader
        expr: |
          max by (replica) (present_over_time(obligo_leading[1h]))
            unless max by (replica) (obligo_leading) == 1
        for: 45s
        labels: {severity: page}
        annotations:
          runbook: docs/runbook.md#a-replica-set-has-no-leader
          summary: "{{ $labels.replica }} has no leader. ./obligo status says who is missing"

      # The range bridges the moments in which one cause gives way to another.
      - alert: ObligoVerdictsHeldUp
        expr: max by (subject) (max_over_time(obligo_trouble{cause!~"no_leader|slow_disk|late_events|wrong_clock"}[25s]))
        for: 1m
        labels: {severity: page}
        annotations:
          runbook: docs/runbook.md#verdicts-are-late-or-have-stopped
          summary: >-
            {{ $labels.subject }} holds up verdicts:
            {{ range printf "obligo_trouble{subject=%q}" $labels.subject | query }}{{ .Labels.cause }}. {{ end }}./obligo status explains

      - alert: ObligoEventsLate
        expr: max by (subject) (obligo_trouble{cause=~"late_events"})
        labels: {severity: page}
        annotations:
          runbook: docs/runbook.md#events-arrive-late
          summary: "Events reached {{ $labels.subject }} after their epochs were sealed, so verdicts have missed them. Raise its lateness in sources.json"

      # A node that has never saved an event, or was busy until just now. A quiet one's ticks are passed over too.
      - alert: ObligoRecordsPassedOver
        expr: |
          max by (node) (increase(obligo_source_records_total{outcome="passed_over"}[5m])) > 0
            and (max by (node) (obligo_source_records_total{outcome="saved"}) == 0
              or max by (node) (increase(obligo_source_records_total{outcome="saved"}[5m])) == 0
                and max by (node) (increase(obligo_source_records_total{outcome="saved"}[1h])) > 1000)
        for: 5m
        labels: {severity: ticket}
        annotations:
          runbook: docs/runbook.md#records-are-passed-over
          summary: "{{ $labels.node }} gets records, but none is an event of its rules. If their types have changed, verdicts are false or missing"

      - alert: ObligoClockWrong
        expr: max by (subject) (obligo_trouble{cause=~"wrong_clock"})
        for: 1m
        labels: {severity: ticket}
        annotations:
          runbook: docs/runbook.md#a-clock-is-wrong
          summary: "A clock of {{ $labels.subject }} or of its writers is out of bounds. ./obligo status says which"

      - alert: ObligoDiskSlow
        expr: obligo_disk_sync_seconds >= 0.1
        for: 1m
        labels: {severity: ticket}
        annotations:
          runbook: docs/runbook.md#a-disk-is-slow
          summary: "A sync at {{ $labels.instance }} takes {{ $value | humanizeDuration }}. Verdicts are late if a second replica's disk is slow too"

      - alert: ObligoDiskFilling
        expr: predict_linear(obligo_disk_free_bytes[1h], 6 * 3600) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          runbook: docs/runbook.md#a-disk-is-filling
          summary: "At this rate the disk of {{ $labels.instance }} is full within six hours"

      - alert: ObligoProcessDown
        expr: up{job="obligo"} == 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          runbook: docs/runbook.md#a-process-is-down
          summary: "{{ $labels.instance }} does not answer. One more failure stops what it holds replicas of"

      - alert: ObligoReplicaNotServing
        expr: obligo_serving == 0
        for: 90s
        labels: {severity: ticket}
        annotations:
          runbook: docs/runbook.md#a-replica-set-has-no-leader
          summary: "The replica of {{ $labels.replica }} at {{ $labels.instance }} neither leads nor follows a leader"

      - alert: ObligoMonitorFailed
        expr: sum by (replica) (increase(obligo_monitor_failures_total[10m])) > 0
        labels: {severity: ticket}
        annotations:
          runbook: docs/runbook.md#obligo-reports-a-defect
          summary: "The monitor of {{ $labels.replica }} failed and was replaced. The process's log says why"

      - alert: ObligoStreamSpoiled
        expr: obligo_spoiled_streams > 0 or increase(obligo_malformed_messages_total[10m]) > 0
        labels: {severity: page}
        annotations:
          runbook: docs/runbook.md#obligo-reports-a-defect
          summary: "{{ $labels.replica }} got a malformed message, whose sender its log names. Their session begins again by itself, but this is a defect, and verdicts are late if it recurs"

      - alert: ObligoLateMatch
        expr: sum by (replica) (increase(obligo_late_matches_total[10m])) > 0
        labels: {severity: page}
        annotations:
          runbook: docs/runbook.md#obligo-reports-a-defect
          summary: "{{ $labels.replica }} got a match after a watermark had denied it, so a verdict may be wrong. This is a defect, and the process's log names the epoch"

      - alert: ObligoRuleCostly
        expr: obligo_costly_rules > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          runbook: docs/runbook.md#a-rule-costs-too-much
          summary: "A rule of {{ $labels.owner }} is late because of what it costs, and ./obligo status names it. Narrow its key or its window, or remove it. To give up its open instances too, add --abandon RULE to ./obligo rules apply"

      # With epochs of a minute or more, make the range longer than one epoch.
      - alert: ObligoNoEpochs
        expr: |
          max by (node) (changes(obligo_saved_epoch[1m])) == 0
            unless max by (node) (obligo_closed) == 1
        for: 20s
        labels: {severity: page}
        annotations:
          runbook: docs/runbook.md#a-node-ends-no-epochs
          summary: "No epoch of {{ $labels.node }} has ended for over a minute. ./obligo status says whether its ledger is silent, refused or not served"

      - alert: ObligoVerdictsLate
        expr: obligo:delay_seconds:estimate{statistic="p99"} > 0.5
        for: 5m
        labels: {severity: ticket}
        annotations:
          runbook: docs/runbook.md#verdicts-are-late-or-have-stopped
          summary: Verdicts take longer than five epochs of 100 ms

      - alert: ObligoVerdictsUndecided
        expr: sum(increase(obligo_verdicts_total{verdict="undecided"}[5m])) > 0
        labels: {severity: ticket}
        annotations:
          runbook: docs/runbook.md#verdicts-are-undecided
          summary: Gaps, closed nodes or changed rules have left instances undecided
