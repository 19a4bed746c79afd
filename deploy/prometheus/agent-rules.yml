# Rules for "peerstat agent --rules", which needs no Prometheus. See docs/alerts.md.
# The first two are examples: put your metrics and limits in them. docs/runbook.md says what to do about each alert.
groups:
  - name: peerstat
    rules:
      # last_over_time bridges the epochs in which feeders restart, or write nothing. Keep its range shorter than "for".
      - alert: PeerstatP99High
        expr: |
          last_over_time(max by (metric, kind) (
            peerstat_fleet_quantile{metric="latency_ms", q="0.99"} or peerstat_partial_quantile{metric="latency_ms", q="0.99"}
          )[90s:]) > 500
        for: 2m
        keep_firing_for: 1m
        labels:
          severity: critical
        annotations:
          summary: The p99 of {{ $labels.metric }} is {{ $value | printf "%.4g" }}.
          description: Run "peerstat answer --by region" to see where.

      # The objective is that 99.9% of requests do not fail. At 14.4 times the failures that it allows, an hour takes 2% of a month's budget.
      - alert: PeerstatSLOFastBurn
        expr: |
          sum(rate(peerstat_fleet_total{metric="requests", status=~"5.."}[5m])) / sum(rate(peerstat_fleet_total{metric="requests"}[5m]))
          > 14.4 * (1 - 0.999)
        for: 5m
        labels:
          severity: critical
          slo: availability
        annotations:
          summary: "{{ $value | humanizePercentage }} of the last five minutes' requests have failed."
          description: Run "peerstat answer requests --by region" to see where.

      # Restarted nodes sit out an epoch but are in reach, so a deploy in large batches is no partition.
      - alert: PeerstatPartition
        expr: peerstat_answer_counted_nodes + peerstat_answer_restarting_nodes < 0.9 * peerstat_answer_expected_nodes
        for: 2m
        keep_firing_for: 1m
        labels:
          severity: warning
        annotations:
          summary: A side of {{ $value }} nodes counts under 90% of the fleet.
          description: There is a partition or a large outage. "peerstat missing" lists the nodes that are not counted.

      # A region too small to make the answer partial may still hold the slowest nodes. Only the larger side says so.
      - alert: PeerstatRegionMissing
        expr: |
          peerstat_answer_region_counted_nodes == 0
          and peerstat_answer_region_expected_nodes > 0
          and on () peerstat_answer_counted_nodes > peerstat_answer_expected_nodes / 2
        for: 5m
        keep_firing_for: 1m
        labels:
          severity: warning
        annotations:
          summary: No node of region {{ $labels.region }} is counted.
          description: It is cut off or down. If it is gone for good, run "peerstat forget".

      - alert: PeerstatMetricsDropped
        expr: max_over_time(peerstat_answer_metrics_dropped[5m]) == 1
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: The nodes report more metrics than the fleet carries.
          description: '"peerstat answer" names the ones that are left out.'
