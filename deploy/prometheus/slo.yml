# Burn-rate alerts for service level objectives, from the job peerstat-slo in prometheus.yml.
#
# Each scraped agent's totals cover the nodes that it can reach. So every ratio is taken within one
# agent, and an alert fires if any agent's is too high: each side of a partition is judged by itself.
groups:
  # Two examples. For an objective of your own, copy one's rules and give them a new "slo" label. Delete those that you do not use.
  # An objective has events only while the series that tell good from bad exist, or it would seem to be met.
  - name: peerstat-objectives
    rules:
      # 99.9% of requests do not fail.
      - record: slo:objective:ratio
        expr: vector(0.999)
        labels: {slo: availability}
      - record: job_slo:wanted:group
        expr: group by (job, fleet) (up{job=~"peerstat-slo.*"})
        labels: {slo: availability}
      - record: instance_slo:events:rate5m
        expr: |
          sum by (job, fleet, instance) (rate(peerstat_fleet_total{job=~"peerstat-slo.*", metric="requests"}[5m]))
          and on (job, instance) peerstat_fleet_total{metric="requests", status!=""}
        labels: {slo: availability}
      - record: instance_slo:bad_events:rate5m
        expr: sum by (job, fleet, instance) (rate(peerstat_fleet_total{job=~"peerstat-slo.*", metric="requests", status=~"5.."}[5m]))
        labels: {slo: availability}

      # 99% of requests take at most 300 ms. The limit must be among the job's values of "le".
      - record: slo:objective:ratio
        expr: vector(0.99)
        labels: {slo: latency}
      - record: job_slo:wanted:group
        expr: group by (job, fleet) (up{job=~"peerstat-slo.*"})
        labels: {slo: latency}
      - record: instance_slo:events:rate5m
        expr: |
          sum by (job, fleet, instance) (rate(peerstat_observations_total{job=~"peerstat-slo.*", metric="request_ms"}[5m]))
          and on (job, instance) peerstat_observations_above_total{metric="request_ms", le="300"}
        labels: {slo: latency}
      - record: instance_slo:bad_events:rate5m
        expr: sum by (job, fleet, instance) (rate(peerstat_observations_above_total{job=~"peerstat-slo.*", metric="request_ms", le="300"}[5m]))
        labels: {slo: latency}
      - record: instance_slo:undecided_events:rate5m
        expr: |
          sum by (job, fleet, instance, le, bucket_low, bucket_high) (
            rate(peerstat_observations_undecided_total{job=~"peerstat-slo.*", metric="request_ms", le="300"}[5m])
          )
        labels: {slo: latency}

      # The rules from here on serve every objective. Events are scaled up by the share of the fleet that
      # an agent reaches, or a small side's outage would drown in the whole fleet's traffic before the cut.
      - record: instance_slo:weight:rate5m
        expr: instance_slo:events:rate5m / on (job, fleet, instance) group_left () (rate(peerstat_answer_coverage_total[5m]) > 0)

      # At a burn rate of 1 the error budget just lasts. It is 0 if there has never been a bad event,
      # and absent while there are no events at all.
      - record: instance_slo:burn_rate:5m
        expr: |
          (instance_slo:bad_events:rate5m or 0 * instance_slo:events:rate5m) / (instance_slo:events:rate5m > 0)
          / on (slo) group_left () (1 - slo:objective:ratio)
      - record: instance_slo:burn:rate5m
        expr: instance_slo:burn_rate:5m * instance_slo:weight:rate5m
      - record: instance_slo:burn_rate:30m
        expr: sum_over_time(instance_slo:burn:rate5m[30m]) / (sum_over_time(instance_slo:weight:rate5m[30m]) > 0)
      - record: instance_slo:burn_rate:1h
        expr: sum_over_time(instance_slo:burn:rate5m[1h]) / (sum_over_time(instance_slo:weight:rate5m[1h]) > 0)
      - record: instance_slo:burn_rate:2h
        expr: sum_over_time(instance_slo:burn:rate5m[2h]) / (sum_over_time(instance_slo:weight:rate5m[2h]) > 0)
      - record: instance_slo:burn_rate:6h
        expr: sum_over_time(instance_slo:burn:rate5m[6h]) / (sum_over_time(instance_slo:weight:rate5m[6h]) > 0)
      - record: instance_slo:burn_rate:1d
        expr: sum_over_time(instance_slo:burn:rate5m[1d]) / (sum_over_time(instance_slo:weight:rate5m[1d]) > 0)
      - record: instance_slo:burn_rate:3d
        expr: sum_over_time(instance_slo:burn:rate5m[3d]) / (sum_over_time(instance_slo:weight:rate5m[3d]) > 0)

      # The share of the fleet that the totals cover, on the side that has the most.
      - record: job:peerstat_covered_share:max
        expr: |
          max by (job, fleet) (
            rate(peerstat_answer_coverage_total{job=~"peerstat-slo.*"}[5m]) / (rate(peerstat_answer_epochs_total[5m]) > 0)
          )

      # Present while the last five minutes' rates may lack the nodes that fail: alerts.yml says that the fleet has shrunk,
      # a hundredth of its nodes have departed, or the totals cover a hundredth less of it than they have in the last hour.
      - record: job:peerstat_lacking_nodes:group
        expr: |
          group by (job, fleet) (
            max_over_time(job:peerstat_shrunk:group[290s])
            or max_over_time(peerstat_answer_departed_nodes[290s]) > 0.009 * (peerstat_answer_departed_nodes + peerstat_answer_expected_nodes)
            or job:peerstat_covered_share:max < max_over_time(job:peerstat_covered_share:max[1h]) - 0.009
          )

      # 2% of a 30-day budget in an hour, or 5% in six. The short windows end the alert soon after the trouble.
      # Losing the nodes that fail would end it too, so once it fires it holds while nodes are lacking.
      # For an hour after that the longer windows lack them, and the shortest decides.
      - alert: PeerstatSLOFastBurn
        expr: |
          max by (job, fleet, slo) (
            (instance_slo:burn_rate:1h > 14.4 and instance_slo:burn_rate:5m > 14.4)
            or (instance_slo:burn_rate:6h > 6 and instance_slo:burn_rate:30m > 6 and instance_slo:events:rate5m)
          )
          or (
            (
              max by (job, fleet, slo) (max_over_time(instance_slo:burn_rate:5m[2h])) and on (job, fleet) job:peerstat_lacking_nodes:group
              or max by (job, fleet, slo) (instance_slo:burn_rate:5m) > 6 and on (job, fleet) max_over_time(job:peerstat_lacking_nodes:group[1h])
            )
            and on (job, fleet, slo) ALERTS{alertname="PeerstatSLOFastBurn", alertstate="firing"}
          )
        for: 2m
        labels:
          severity: critical
        annotations:
          summary: The {{ $labels.slo }} objective's error budget is burning {{ $value | humanize }} times too fast, or was before the fleet shrank.
          description: In a partition this may be true of one side only. instance_slo:burn_rate:5m shows which.

      # 10% of the budget in a day, or in three.
      - alert: PeerstatSLOSlowBurn
        expr: |
          max by (job, fleet, slo) (
            (
              (instance_slo:burn_rate:1d > 3 and instance_slo:burn_rate:2h > 3)
              or (instance_slo:burn_rate:3d > 1 and instance_slo:burn_rate:6h > 1)
            )
            and instance_slo:events:rate5m
          )
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: The {{ $labels.slo }} objective's error budget will not last the month.
          description: It is burning {{ $value | humanize }} times too fast.

      # The burn rates count only the events that are surely bad. This fires if those in the bucket that the limit
      # falls inside may be enough to overspend the budget, and would raise the burn rate by over a quarter.
      - alert: PeerstatSLOUndecided
        expr: |
          max by (job, fleet, slo, le, bucket_low, bucket_high) (
            (
              instance_slo:undecided_events:rate5m / on (job, fleet, instance, slo) group_left () (instance_slo:events:rate5m > 0)
              / on (slo) group_left () (1 - slo:objective:ratio)
              > on (job, fleet, instance, slo) group_left () (0.25 * instance_slo:burn_rate:5m)
            )
            + on (job, fleet, instance, slo) group_left () instance_slo:burn_rate:5m
          ) > 1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: The histogram's buckets cannot decide the {{ $labels.slo }} objective, whose burn rate may be up to {{ $value | humanize }}.
          description: >-
            The bounds nearest to {{ $labels.le }} are {{ $labels.bucket_low }} and {{ $labels.bucket_high }}.
            Use one of them as the limit, or give the histogram a bucket at {{ $labels.le }}.

      # For each job that lacks an objective's series, whether or not it ever had them, and for an objective that has no job.
      - alert: PeerstatSLONoData
        expr: |
          (
            group by (job, fleet, slo) (job_slo:wanted:group or last_over_time(instance_slo:events:rate5m[1d]))
            and on (slo) slo:objective:ratio
            unless group by (job, fleet, slo) (instance_slo:events:rate5m)
          )
          or (group by (slo) (slo:objective:ratio) unless on (slo) (job_slo:wanted:group or last_over_time(instance_slo:events:rate5m[1d])))
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: The {{ $labels.slo }} objective has no series, so it cannot alert.
          description: No agent of the job {{ or $labels.job "peerstat-slo" }} can be scraped, or its page lacks the objective's metric, label or limit.
