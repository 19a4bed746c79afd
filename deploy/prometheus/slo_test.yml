# promtool test rules slo_test.yml
#
# Samples are a minute apart, and "0+600x59" is an hour of a counter that grows by 600 a minute.
# An objective that a case is not about gets series that stand still, since it would otherwise have no data.
rule_files: [slo.yml]
evaluation_interval: 1m

tests:
  - name: a day with no error, a night with no request and a restarted agent are quiet
    interval: 1m
    input_series:
      - {series: 'peerstat_answer_coverage_total{job="peerstat-slo",instance="a"}', values: 0+6x119 0+6x60}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="200"}', values: 0+10000x59 590000x59 0+10000x60}
      - {series: 'peerstat_observations_total{job="peerstat-slo",instance="a",metric="request_ms"}', values: 0x300}
      - {series: 'peerstat_observations_above_total{job="peerstat-slo",instance="a",metric="request_ms",le="300"}', values: 0x300}
    promql_expr_test:
      - {eval_time: 3h, expr: 'count_over_time(ALERTS[179m])', exp_samples: []} # A rate needs two samples.
      - eval_time: 30m
        expr: instance_slo:burn_rate:1h
        exp_samples: [{labels: 'instance_slo:burn_rate:1h{job="peerstat-slo",instance="a",slo="availability"}', value: 0}]

  - name: a short burst that spends little of the budget does not page
    interval: 1m
    input_series: # 10% of one minute's requests fail.
      - {series: 'peerstat_answer_coverage_total{job="peerstat-slo",instance="a"}', values: 0+6x240}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="200"}', values: 0+10000x240}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="503"}', values: _x179 0 1000x60}
      - {series: 'peerstat_observations_total{job="peerstat-slo",instance="a",metric="request_ms"}', values: 0x300}
      - {series: 'peerstat_observations_above_total{job="peerstat-slo",instance="a",metric="request_ms",le="300"}', values: 0x300}
    promql_expr_test:
      - {eval_time: 4h, expr: 'count_over_time(ALERTS{alertname="PeerstatSLOFastBurn"}[4h])', exp_samples: []}

  - name: an outage pages within minutes, and the page ends after it
    interval: 1m
    input_series: # A third fail from 239m to 245m.
      - {series: 'peerstat_answer_coverage_total{job="peerstat-slo",instance="a"}', values: 0+6x300}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="200"}', values: 0+10000x300}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="503"}', values: _x238 0+5000x6 30000x55}
      - {series: 'peerstat_observations_total{job="peerstat-slo",instance="a",metric="request_ms"}', values: 0x300}
      - {series: 'peerstat_observations_above_total{job="peerstat-slo",instance="a",metric="request_ms",le="300"}', values: 0x300}
    promql_expr_test:
      - {eval_time: 239m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}
      - eval_time: 245m
        expr: group by (alertname, slo) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="PeerstatSLOFastBurn",slo="availability"}', value: 1}
      - {eval_time: 280m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}

  - name: a small side of a partition pages, though its errors are nothing beside the large side's requests
    interval: 1m
    input_series: # From 2h, b reaches a thousandth of the fleet, and half of its requests fail.
      - {series: 'peerstat_answer_coverage_total{job="peerstat-slo",instance="a"}', values: 0+6x180}
      - {series: 'peerstat_answer_coverage_total{job="peerstat-slo",instance="b"}', values: 0+6x119 714+0.006x60}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="200"}', values: 0+1000000x119 119000000+999000x60}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="b",metric="requests",status="200"}', values: 0+1000000x119 119000000+500x60}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="b",metric="requests",status="503"}', values: _x118 0+500x61}
      - {series: 'peerstat_observations_total{job="peerstat-slo",instance="a",metric="request_ms"}', values: 0x300}
      - {series: 'peerstat_observations_above_total{job="peerstat-slo",instance="a",metric="request_ms",le="300"}', values: 0x300}
    promql_expr_test:
      - {eval_time: 119m, expr: 'ALERTS{alertstate="firing"}', exp_samples: []}
      - eval_time: 130m
        expr: group by (alertname, slo) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="PeerstatSLOFastBurn",slo="availability"}', value: 1}

  - name: a steady 4% of slow requests warns and does not page
    interval: 1m
    input_series:
      - {series: 'peerstat_answer_coverage_total{job="peerstat-slo",instance="a"}', values: 0+6x120}
      - {series: 'peerstat_observations_total{job="peerstat-slo",instance="a",metric="request_ms",kind="histogram"}', values: 0+10000x120}
      - {series: 'peerstat_observations_above_total{job="peerstat-slo",instance="a",metric="request_ms",kind="histogram",le="300"}', values: 0+400x120}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="200"}', values: 0x300}
    promql_expr_test:
      - eval_time: 2h
        expr: group by (alertname, slo) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="PeerstatSLOSlowBurn",slo="latency"}', value: 1}

  - name: an objective whose agents cannot be scraped says so, and pages no longer
    interval: 1m
    input_series:
      - {series: 'peerstat_answer_coverage_total{job="peerstat-slo",instance="a"}', values: 0+6x29 stale}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="200"}', values: 0+10000x29 stale}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="503"}', values: 0+10000x29 stale}
      - {series: 'peerstat_observations_total{job="peerstat-slo",instance="a",metric="request_ms"}', values: 0x300}
      - {series: 'peerstat_observations_above_total{job="peerstat-slo",instance="a",metric="request_ms",le="300"}', values: 0x300}
    promql_expr_test:
      - eval_time: 45m
        expr: group by (alertname, slo) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="PeerstatSLONoData",slo="availability"}', value: 1}

  - name: an objective whose metric, label or limit never existed says so, for each fleet
    interval: 1m
    input_series:
      - {series: 'up{job="peerstat-slo",fleet="whole",instance="a"}', values: 1x10}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",fleet="whole",instance="a",metric="requests",status="200"}', values: 0+100x10}
      - {series: 'peerstat_observations_total{job="peerstat-slo",fleet="whole",instance="a",metric="request_ms"}', values: 0+100x10}
      - {series: 'peerstat_observations_above_total{job="peerstat-slo",fleet="whole",instance="a",metric="request_ms",le="300"}', values: 0x10}
      - {series: 'up{job="peerstat-slo",fleet="empty",instance="b"}', values: 1x10}
      - {series: 'up{job="peerstat-slo",fleet="misspelt",instance="c"}', values: 1x10}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",fleet="misspelt",instance="c",metric="requests"}', values: 0+100x10}
      - {series: 'peerstat_observations_total{job="peerstat-slo",fleet="misspelt",instance="c",metric="request_ms"}', values: 0+100x10}
      - {series: 'peerstat_observations_above_total{job="peerstat-slo",fleet="misspelt",instance="c",metric="request_ms",le="0.3"}', values: 0x10}
    promql_expr_test:
      - eval_time: 10m
        expr: group by (alertname, fleet, slo) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="PeerstatSLONoData",fleet="empty",slo="availability"}', value: 1}
          - {labels: '{alertname="PeerstatSLONoData",fleet="empty",slo="latency"}', value: 1}
          - {labels: '{alertname="PeerstatSLONoData",fleet="misspelt",slo="availability"}', value: 1}
          - {labels: '{alertname="PeerstatSLONoData",fleet="misspelt",slo="latency"}', value: 1}

  - name: an objective that has no job says so
    promql_expr_test:
      - {eval_time: 10m, expr: 'count(ALERTS{alertname="PeerstatSLONoData",alertstate="firing"})', exp_samples: [{labels: '{}', value: 2}]}

  - name: buckets that cannot decide an objective say so with their bounds, unless it is met or missed either way
    interval: 1m
    input_series: # Of 10,000 requests a minute, the bucket has half in one fleet, 50 in the next, and 100 beside 3,000 slow ones in the last.
      - {series: 'peerstat_observations_total{job="peerstat-slo",fleet="half",instance="half",metric="request_ms"}', values: 0+10000x10}
      - {series: 'peerstat_observations_above_total{job="peerstat-slo",fleet="half",instance="half",metric="request_ms",le="300"}', values: 0+0x10}
      - {series: 'peerstat_observations_undecided_total{job="peerstat-slo",fleet="half",instance="half",metric="request_ms",le="300",bucket_low="250",bucket_high="500"}', values: 0+5000x10}
      - {series: 'peerstat_observations_total{job="peerstat-slo",fleet="few",instance="few",metric="request_ms"}', values: 0+10000x10}
      - {series: 'peerstat_observations_above_total{job="peerstat-slo",fleet="few",instance="few",metric="request_ms",le="300"}', values: 0+0x10}
      - {series: 'peerstat_observations_undecided_total{job="peerstat-slo",fleet="few",instance="few",metric="request_ms",le="300",bucket_low="250",bucket_high="500"}', values: 0+50x10}
      - {series: 'peerstat_observations_total{job="peerstat-slo",fleet="slow",instance="slow",metric="request_ms"}', values: 0+10000x10}
      - {series: 'peerstat_observations_above_total{job="peerstat-slo",fleet="slow",instance="slow",metric="request_ms",le="300"}', values: 0+3000x10}
      - {series: 'peerstat_observations_undecided_total{job="peerstat-slo",fleet="slow",instance="slow",metric="request_ms",le="300",bucket_low="250",bucket_high="500"}', values: 0+100x10}
    alert_rule_test:
      - eval_time: 10m
        alertname: PeerstatSLOUndecided
        exp_alerts:
          - exp_labels: {job: peerstat-slo, fleet: half, slo: latency, le: "300", bucket_low: "250", bucket_high: "500", severity: warning}
            exp_annotations:
              summary: The histogram's buckets cannot decide the latency objective, whose burn rate may be up to 50.
              description: The bounds nearest to 300 are 250 and 500. Use one of them as the limit, or give the histogram a bucket at 300.

  - name: a page holds while the fleet is shrunk, though the nodes that are left do not fail
    interval: 1m
    input_series: # A third fail from 4h until they stop, 10 minutes later. They have departed for an hour from then.
      - {series: 'peerstat_answer_coverage_total{job="peerstat-slo",instance="a"}', values: 0+6x320}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="200"}', values: 0+10000x320}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="503"}', values: _x239 0+5000x10 50000x70}
      - {series: 'job:peerstat_shrunk:group{job="peerstat-slo"}', values: _x250 1x60 stale}
    promql_expr_test:
      - {eval_time: 305m, expr: 'count_over_time(ALERTS{alertname="PeerstatSLOFastBurn",alertstate="firing"}[59m30s])', exp_samples: [{labels: '{alertname="PeerstatSLOFastBurn",alertstate="firing",job="peerstat-slo",severity="critical",slo="availability"}', value: 60}]}
      - {eval_time: 315m, expr: 'ALERTS{alertname="PeerstatSLOFastBurn"}', exp_samples: []}

  - name: a page holds while a twelfth of the nodes have departed, though the nodes that are left do not fail
    interval: 1m
    input_series: # They fail from 4h until they stop, 10 minutes later. They have departed for an hour from then.
      - {series: 'peerstat_answer_coverage_total{job="peerstat-slo",instance="a"}', values: 0+6x320}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="200"}', values: 0+10000x320}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="503"}', values: _x239 0+5000x10 50000x70}
      - {series: 'peerstat_answer_departed_nodes{job="peerstat-slo",instance="a"}', values: 0x249 1x60 0x9}
      - {series: 'peerstat_answer_expected_nodes{job="peerstat-slo",instance="a"}', values: 12x249 11x70}
    promql_expr_test:
      - {eval_time: 305m, expr: 'count_over_time(ALERTS{alertname="PeerstatSLOFastBurn",alertstate="firing"}[59m30s])', exp_samples: [{labels: '{alertname="PeerstatSLOFastBurn",alertstate="firing",job="peerstat-slo",severity="critical",slo="availability"}', value: 60}]}
      - {eval_time: 315m, expr: 'ALERTS{alertname="PeerstatSLOFastBurn"}', exp_samples: []}

  - name: a page holds when the node that failed is back, and still fails
    interval: 1m
    input_series: # The burn rate is 9. That node is stopped from 20m to 35m, and well from 50m.
      - {series: 'peerstat_answer_coverage_total{job="peerstat-slo",instance="a"}', values: 0+6x70}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="200"}', values: 0+9910x70}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="503"}', values: 0+90x20 1800x14 1890+90x14 3150x19}
      - {series: 'peerstat_answer_departed_nodes{job="peerstat-slo",instance="a"}', values: 0x20 1x14 0x34}
      - {series: 'peerstat_answer_expected_nodes{job="peerstat-slo",instance="a"}', values: 12x20 11x14 12x34}
    promql_expr_test:
      - {eval_time: 50m, expr: 'sum(count_over_time(ALERTS{alertname="PeerstatSLOFastBurn",alertstate="firing"}[39m30s]))', exp_samples: [{labels: '{}', value: 40}]}
      - {eval_time: 56m, expr: 'ALERTS{alertname="PeerstatSLOFastBurn"}', exp_samples: []}

  - name: a page holds while the nodes that failed are down, though the nodes that are left do not fail
    interval: 1m
    input_series: # A third fail from 4h until they crash, 10 minutes later. They are back and well after 56 minutes.
      - {series: 'peerstat_answer_coverage_total{job="peerstat-slo",instance="a"}', values: 0+6x250 1504+4x55 1730+6x14}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="200"}', values: 0+10000x320}
      - {series: 'peerstat_fleet_total{job="peerstat-slo",instance="a",metric="requests",status="503"}', values: _x239 0+5000x10 50000x70}
      - {series: 'peerstat_answer_epochs_total{job="peerstat-slo",instance="a"}', values: 0+6x320}
    promql_expr_test:
      - {eval_time: 305m, expr: 'count_over_time(ALERTS{alertname="PeerstatSLOFastBurn",alertstate="firing"}[59m30s])', exp_samples: [{labels: '{alertname="PeerstatSLOFastBurn",alertstate="firing",job="peerstat-slo",severity="critical",slo="availability"}', value: 60}]}
      - {eval_time: 315m, expr: 'ALERTS{alertname="PeerstatSLOFastBurn"}', exp_samples: []}
