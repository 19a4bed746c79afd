# Rules for the jobs in prometheus.yml. The last rule is an example: put your metric and limit in it.
# docs/runbook.md says what to do about each alert.
# Fleets are told apart by their job, or by a target label named "fleet".
groups:
  - name: peerstat
    rules:
      # Present while some scraped agent has a converged answer.
      - record: job:peerstat_converged:max
        expr: max by (job, fleet) (peerstat_answer_status{status="converged"} == 1)

      # The worst p99 that any side of the network has seen in the last minute.
      - record: metric_kind:peerstat_worst_p99:max
        expr: max by (job, fleet, metric, kind) (peerstat_fleet_worst_p99 or peerstat_partial_worst_p99)

      # The expected count, as the agents that have an answer see it. The job peerstat-slo keeps no epoch, so it is left out.
      - record: job:peerstat_expected_nodes:max
        expr: max by (job, fleet) (peerstat_answer_expected_nodes and on (job, instance) peerstat_answer_epoch)

      # The share of the last hour's nodes that are counted. Those that have stopped may have been the slow ones too.
      - record: job:peerstat_counted_share:max
        expr: |
          max by (job, fleet) (
            peerstat_answer_counted_nodes
            / (peerstat_answer_expected_nodes + peerstat_answer_departed_nodes or peerstat_answer_expected_nodes)
          )

      # The share of the fleet that reports each metric, with 0 for one that has gone within the hour,
      # and with no metric the share that has any reading. A counter of errors is silent on a good day.
      - record: metric_kind:peerstat_coverage:max
        expr: |
          (
            max by (job, fleet, metric, kind) (peerstat_fleet_coverage_ratio{kind!="counter"})
            or 0 * max by (job, fleet, metric, kind) (max_over_time(peerstat_fleet_coverage_ratio{kind!="counter"}[1h]))
            or max by (job, fleet) (
              peerstat_answer_feeding_nodes / peerstat_answer_counted_nodes
              and on (job, instance) peerstat_answer_status{status="converged"} == 1
            )
          )
          and on (job, fleet) job:peerstat_converged:max

      # What that share was, present once it has suddenly fallen by a fifth, and not because the fleet grew. The average
      # follows the slow decline of a quiet night, so after a fall the rule keeps its own value, for an hour.
      # A share of under a half must have been steady, and have fallen by more than the nodes that are away explain.
      - record: metric_kind:peerstat_lost_coverage:max
        expr: |
          (
            (metric_kind:peerstat_lost_coverage:max unless metric_kind:peerstat_lost_coverage:max offset 1h)
            or (
              sum_over_time(metric_kind:peerstat_coverage:max[15m])
                / on (job, fleet) group_left count_over_time(job:peerstat_converged:max[15m]) > 0.5
              or (
                min_over_time(metric_kind:peerstat_coverage:max[15m] offset 2m)
                  > 0.9 * max_over_time(metric_kind:peerstat_coverage:max[15m] offset 2m)
                  > (
                    max_over_time(metric_kind:peerstat_coverage:max[1m])
                    + on (job, fleet) group_left () (1 - min_over_time(job:peerstat_counted_share:max[5m]))
                  ) / 0.8
                and metric_kind:peerstat_coverage:max offset 15m
              )
            )
            unless (
              metric_kind:peerstat_coverage:max * on (job, fleet) group_left () job:peerstat_expected_nodes:max
              >= 0.8 * max_over_time(metric_kind:peerstat_coverage:max[17m])
                * on (job, fleet) group_left () min_over_time(job:peerstat_expected_nodes:max[17m])
              and on (job, fleet) job:peerstat_expected_nodes:max > min_over_time(job:peerstat_expected_nodes:max[17m])
            )
          ) > metric_kind:peerstat_coverage:max / 0.8

      # Present while over a tenth of the last hour's nodes, or a whole region, have stopped and are not replaced.
      # Answers are then converged, but about the nodes that are left.
      - record: job:peerstat_shrunk:group
        expr: |
          group by (job, fleet) (
            peerstat_answer_departed_nodes > 0.1 * (peerstat_answer_departed_nodes + peerstat_answer_expected_nodes)
            or peerstat_answer_departed_region
          )

      # Fires for each fleet by itself, also when none of its agents can be scraped.
      - alert: PeerstatNoAnswer
        expr: |
          (
            group by (job, fleet) (
              up{job=~"peerstat-fleet.*"}
              or (up and on (job, fleet) max_over_time(peerstat_answer_status[1d]))
              or peerstat_answer_status
            )
            unless max by (job, fleet) (peerstat_answer_status{status=~"converged|partial"} == 1)
          )
          or (absent(peerstat_answer_status) unless on () up{job=~"peerstat-fleet.*"})
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: No agent of the job {{ $labels.job }} has an answer, or none can be scraped.
          description: See Prometheus's targets page, and run "peerstat status" on one of the agents.

      # Restarted nodes sit out an epoch but are in reach, so a deploy in large batches is no partition.
      - alert: PeerstatPartition
        expr: |
          (peerstat_answer_labelled_counted_nodes < peerstat_answer_counted_nodes or peerstat_answer_counted_nodes)
          + peerstat_answer_restarting_nodes < 0.9 * peerstat_answer_expected_nodes
        for: 2m
        keep_firing_for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} counts under 90% of the fleet."
          description: There is a partition or a large outage. "peerstat missing" lists the nodes that are not counted.

      - alert: PeerstatUnreachedSeeds
        expr: peerstat_answer_unreached_seeds > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is in a fleet that has never reached most of its seeds."
          description: It may be cut off from the rest, and cannot tell how large that is. "peerstat answer" names the seeds.

      - alert: PeerstatLongPartial
        expr: group by (job, fleet) (peerstat_answer_status) unless job:peerstat_converged:max
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: No agent of the job {{ $labels.job }} has had a converged answer for an hour.
          description: If there is no partition, "peerstat missing" shows whether nodes keep restarting.

      # A region too small to make the answer partial may still hold the slowest nodes.
      - alert: PeerstatRegionMissing
        expr: |
          max by (job, fleet, region) (
            peerstat_answer_region_counted_nodes == 0
            and peerstat_answer_region_expected_nodes > 0
            and on (job, instance) peerstat_answer_status{status="converged"} == 1
          )
        for: 5m
        keep_firing_for: 1m
        labels:
          severity: warning
        annotations:
          summary: No node of region {{ $labels.region }} is counted.
          description: It is cut off or down. If it is gone for good, run "peerstat forget".

      # Nodes that stop cleanly are soon no longer expected, so no other alert sees a rollout from which they never return.
      # A fall of over a quarter within 15 minutes starts it, and it holds while the fleet stays shrunk: an hour at most.
      - alert: PeerstatFleetShrank
        expr: |
          (
            max by (job, fleet) (peerstat_answer_departed_nodes) > 0.25 * max_over_time(job:peerstat_expected_nodes:max[15m])
            and job:peerstat_expected_nodes:max < 0.75 * max_over_time(job:peerstat_expected_nodes:max[15m])
          )
          or (
            max by (job, fleet) (peerstat_answer_departed_nodes)
            and job:peerstat_shrunk:group
            and on (job, fleet) ALERTS{alertname="PeerstatFleetShrank", alertstate="firing", region=""}
          )
          or max by (job, fleet, region) (peerstat_answer_departed_region and on (job, instance) peerstat_answer_epoch)
        for: 2m
        keep_firing_for: 1m
        labels:
          severity: warning
        annotations:
          summary: >-
            {{ if $labels.region }}Every node of region {{ $labels.region }} has{{ else }}{{ $value }} nodes, over a quarter of the fleet, have{{ end }}
            stopped and not come back.
          description: Answers now describe the rest alone. Unless this is a planned scale-in, "peerstat missing" lists the nodes to look at.

      # When no node has any reading at all, it fires for up to a day.
      - alert: PeerstatFeedersSilent
        expr: |
          metric_kind:peerstat_lost_coverage:max
          or (metric_kind:peerstat_coverage:max{metric=""} == 0 and max_over_time(metric_kind:peerstat_coverage:max{metric=""}[1d]) > 0)
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Over a fifth of the nodes that reported {{ or $labels.metric "readings" }} have stopped.
          description: Quantiles and totals now describe the rest alone.

      # The running total also has the epochs that fall between two scrapes.
      - alert: PeerstatIncomplete
        expr: |
          max by (job, fleet, metric, kind) (
            (
              rate(peerstat_incomplete_total[5m]) / on (job, instance) group_left () (rate(peerstat_answer_epochs_total[5m]) > 0)
              or peerstat_fleet_incomplete_nodes or peerstat_partial_incomplete_nodes or peerstat_answer_incomplete_nodes
            )
            / on (job, instance) group_left () (peerstat_answer_counted_nodes > 0)
          ) > 0.05
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: Over 5% of the nodes keep losing input of {{ or $labels.metric "unknown metrics" }}.
          description: Totals lack what they lose, or take it late. Run "peerstat status" on a node to see why.

      - alert: PeerstatMetricsDropped
        expr: max by (job, fleet) (max_over_time(peerstat_answer_metrics_dropped[5m])) == 1
        for: 15m
        labels:
          severity: warning
        annotations:
          summary: The nodes report more metrics than the fleet carries.
          description: '"peerstat answer" names the ones that are left out.'

      # A reason's first burst is seen too, since the agent shows a new counter as 0 first.
      - alert: PeerstatInputDropped
        expr: |
          increase(peerstat_drops_total{
            reason=~"(statsd|scrape|otlp)_.*|http_(bad_readings|too_large|wrong_epoch)",
            reason!~"statsd_(unwanted|client_telemetry)|otlp_repeated|otlp_busy|scrape_no_series"
          }[10m]) > 0
        labels:
          severity: info
        annotations:
          summary: "{{ $labels.instance }} has dropped input: {{ $labels.reason }}."
          description: Run "peerstat status" there for the counts, and for the cause if it lasts.

      - alert: PeerstatAgentProblem
        expr: peerstat_problem == 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.code }}."
          description: Run "peerstat status" there for the cause and the fix.

      # Feeders that write less often than every epoch show only in a minute's coverage.
      - record: metric_kind:peerstat_minute_coverage:max
        expr: max by (job, fleet, metric, kind) (peerstat_fleet_minute_coverage_ratio)

      # Present for a metric while a low p99 can be believed: the answer is converged, neither a region nor
      # the hundredth of the nodes that decides p99 has gone missing from it, the fleet has not just shrunk,
      # and no hundredth of the metric's feeders has fallen silent. Their usual share is one that a tenth of the last
      # hour reached. Nodes with no observation may only be idle, unless they are a fifth or some have lost input.
      # The same goes for the minute's coverage, which is all that a metric has if it is fed only between scrapes.
      - record: metric_kind:peerstat_trusted_coverage:max
        expr: |
          (metric_kind:peerstat_coverage:max or metric_kind:peerstat_minute_coverage:max)
          and on (job, fleet) (peerstat_answer_missing_regions == 0 and on (job, instance) peerstat_answer_status{status="converged"} == 1)
          unless metric_kind:peerstat_lost_coverage:max
          unless metric_kind:peerstat_coverage:max < 0.8 * quantile_over_time(0.9, metric_kind:peerstat_coverage:max[1h])
          unless (
            metric_kind:peerstat_coverage:max < quantile_over_time(0.9, metric_kind:peerstat_coverage:max[1h]) - 0.009
            and on (job, fleet, metric, kind) (
              metric_kind:peerstat_coverage:max{kind="gauge"} or max_over_time(peerstat_fleet_incomplete_nodes[1h]) > 0
            )
          )
          unless metric_kind:peerstat_minute_coverage:max < 0.8 * quantile_over_time(0.9, metric_kind:peerstat_minute_coverage:max[1h])
          unless metric_kind:peerstat_minute_coverage:max{kind="gauge"} < 0.991 * quantile_over_time(0.9, metric_kind:peerstat_minute_coverage:max[1h])
          unless on (job, fleet) job:peerstat_shrunk:group
          unless on (job, fleet) job:peerstat_counted_share:max < max_over_time(job:peerstat_counted_share:max[1h]) - 0.009

      # The p99 of five minutes, where that of the last minute is as high: one blip does not page, and
      # the alert ends soon after the trouble does.
      - record: metric_kind:peerstat_lasting_p99:max
        expr: |
          max by (job, fleet, metric, kind) (
            peerstat_recent_p99 < (peerstat_fleet_worst_p99 or peerstat_partial_worst_p99)
            or peerstat_fleet_worst_p99
            or peerstat_partial_worst_p99
          )

      # The newest answer's p99, or the top of its bracket. Only where that answer lacks the metric is it the last minute's worst.
      - record: metric_kind:peerstat_present_p99:max
        expr: |
          max by (job, fleet, metric, kind) (peerstat_fleet_quantile{q="0.99"} or peerstat_fleet_quantile_high{q="0.99"})
          or metric_kind:peerstat_worst_p99:max

      # Cutting off or stopping the slow nodes makes p99 look better. So once this fires, it holds until an
      # answer that can be believed shows p99 under the limit. The limit stands in two places.
      - alert: PeerstatP99High
        expr: |
          metric_kind:peerstat_lasting_p99:max{metric="latency_ms"} > 500
          or (
            max by (job, fleet, metric, kind) (ALERTS{alertname="PeerstatP99High", alertstate="firing"})
            unless (metric_kind:peerstat_present_p99:max <= 500 and metric_kind:peerstat_trusted_coverage:max)
          )
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: The fleet's p99 of {{ $labels.metric }} is too high, or was when it was last known.
          description: Run "peerstat answer --by region" to see where.
