# promtool test rules alerts_test.yml
#
# Samples are 30 s apart, and "1x9" is ten of them: five minutes. The fleet has 100 nodes.
# A check on ALERTS over a range shows that an alert fired never, or at every evaluation.
rule_files: [alerts.yml]
evaluation_interval: 30s

tests:
  - name: a rolling deploy in small batches is quiet, though it restarts the scraped agent and a one-node region
    interval: 30s
    input_series:
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x19 stale 0 1x38}
      - {series: 'peerstat_answer_status{instance="a",status="partial"}', values: 0x19 stale 0 0x38}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 100x9 92x9 stale 0 92x27 100x10}
      - {series: 'peerstat_answer_restarting_nodes{instance="a"}', values: 0x9 4x9 stale 0 4x27 0x10}
      - {series: 'peerstat_answer_expected_nodes{instance="a"}', values: 100x19 stale 100x39}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x29 1x3 0x26}
      - {series: 'peerstat_answer_region_counted_nodes{instance="a",region="akl"}', values: 1x29 0x3 1x26}
      - {series: 'peerstat_answer_region_expected_nodes{instance="a",region="akl"}', values: 1x60}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="gauge"}', values: 1x9 0.88x9 stale _ 0.88x27 1x10}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="gauge"}', values: 300x19 stale _ 900x1 300x36}
      - {series: 'peerstat_problem{instance="a",code="no_peers"}', values: _x21 1 stale}
    promql_expr_test:
      - {eval_time: 30m, expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', exp_samples: []}
      - eval_time: 30m
        expr: group by (alertname) (count_over_time(ALERTS[30m]))
        exp_samples: # These came close.
          - {labels: '{alertname="PeerstatAgentProblem"}', value: 1}
          - {labels: '{alertname="PeerstatLongPartial"}', value: 1}
          - {labels: '{alertname="PeerstatNoAnswer"}', value: 1}
          - {labels: '{alertname="PeerstatP99High"}', value: 1}
          - {labels: '{alertname="PeerstatPartition"}', value: 1}
          - {labels: '{alertname="PeerstatRegionMissing"}', value: 1}

  - name: a rolling deploy in batches of a quarter is quiet, though every answer is partial
    interval: 30s
    input_series:
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x9 0x39 1x10}
      - {series: 'peerstat_answer_status{instance="a",status="partial"}', values: 0x9 1x39 0x10}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 100x9 75x39 100x10}
      - {series: 'peerstat_answer_restarting_nodes{instance="a"}', values: 0x9 0x1 25x7 0x1 25x7 0x1 25x7 0x1 25x7 0x10}
      - {series: 'peerstat_answer_expected_nodes{instance="a"}', values: 100x60}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="gauge"}', values: 1x9 stale _x39 1x10}
      - {series: 'peerstat_partial_worst_p99{instance="a",metric="latency_ms",kind="gauge"}', values: _x10 300x39 stale}
    promql_expr_test:
      - {eval_time: 30m, expr: 'count_over_time(ALERTS{alertstate="firing"}[30m])', exp_samples: []}

  - name: a high p99 keeps firing through a partition that hides the slow nodes, and ends when it is seen to be low
    interval: 30s
    input_series: # Slow from the start, split from 5m to 35m, with no answer at all from 15m to 20m.
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x9 0x59 1x10}
      - {series: 'peerstat_answer_status{instance="a",status="partial"}', values: 0x9 1x19 0x9 1x29 0x10}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 100x9 60x19 0x9 60x29 100x10}
      - {series: 'peerstat_answer_restarting_nodes{instance="a"}', values: 0x80}
      - {series: 'peerstat_answer_expected_nodes{instance="a"}', values: 100x80}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x9 3x59 0x10}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="gauge"}', values: 1x9 stale _x59 1x10}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="gauge"}', values: 900x9 stale _x59 300x10}
      - {series: 'peerstat_partial_worst_p99{instance="a",metric="latency_ms",kind="gauge"}', values: _x10 80x19 stale _x9 80x29 stale}
    promql_expr_test:
      - eval_time: 34m30s
        expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing"}[34m45s]))
        exp_samples:
          - {labels: '{alertname="PeerstatP99High"}', value: 66} # every evaluation from 2m on
          - {labels: '{alertname="PeerstatPartition"}', value: 56} # every evaluation from 7m on
          - {labels: '{alertname="PeerstatNoAnswer"}', value: 6}
      - {eval_time: 38m, expr: ALERTS, exp_samples: []}

  - name: a high p99 keeps firing while a small slow region is cut off and the rest converge
    interval: 30s
    input_series: # Cut from 5m to 35m.
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x80}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x9 1x59 0x10}
      - {series: 'peerstat_answer_region_counted_nodes{instance="a",region="syd"}', values: 5x9 0x59 5x10}
      - {series: 'peerstat_answer_region_expected_nodes{instance="a",region="syd"}', values: 5x80}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="gauge"}', values: 1x9 0.95x59 1x10}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="gauge"}', values: 900x9 80x70}
    promql_expr_test:
      - eval_time: 34m30s
        expr: sum by (alertname, region) (count_over_time(ALERTS{alertstate="firing"}[34m45s]))
        exp_samples:
          - {labels: '{alertname="PeerstatP99High"}', value: 66}
          - {labels: '{alertname="PeerstatRegionMissing",region="syd"}', value: 50}
      - {eval_time: 38m, expr: ALERTS, exp_samples: []}

  - name: a high p99 keeps firing while the one slow node of a hundred is down
    interval: 30s
    input_series: # It crashes at 5m, and is back and well at 20m.
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x50}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x50}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 100x9 99x29 100x10}
      - {series: 'peerstat_answer_expected_nodes{instance="a"}', values: 100x50}
      - {series: 'peerstat_answer_departed_nodes{instance="a"}', values: 0x50}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="gauge"}', values: 1x9 0.99x29 1x10}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="gauge"}', values: 900x9 80x40}
    promql_expr_test:
      - eval_time: 19m30s
        expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing"}[19m45s]))
        exp_samples: [{labels: '{alertname="PeerstatP99High"}', value: 36}]
      - {eval_time: 21m, expr: ALERTS, exp_samples: []}

  - name: a high p99 keeps firing while the one slow service of a hundred hangs
    interval: 30s
    input_series: # Its agent has no reading from 5m, and it is back and well at 20m.
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x50}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x50}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 100x50}
      - {series: 'peerstat_answer_expected_nodes{instance="a"}', values: 100x50}
      - {series: 'peerstat_answer_departed_nodes{instance="a"}', values: 0x50}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="gauge"}', values: 1x9 0.99x29 1x10}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="gauge"}', values: 900x9 80x40}
    promql_expr_test:
      - eval_time: 19m30s
        expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing"}[19m45s]))
        exp_samples: [{labels: '{alertname="PeerstatP99High"}', value: 36}]
      - {eval_time: 21m, expr: ALERTS, exp_samples: []}

  - name: a high p99 keeps firing while the one slow feeder of a distribution is dead
    interval: 30s
    input_series: # Its agent has no reading from 5m, and it is back and well at 20m.
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x50}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x50}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 100x50}
      - {series: 'peerstat_answer_expected_nodes{instance="a"}', values: 100x50}
      - {series: 'peerstat_answer_departed_nodes{instance="a"}', values: 0x50}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="distribution"}', values: 1x9 0.99x29 1x10}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="distribution"}', values: 900x9 80x40}
      - {series: 'peerstat_fleet_incomplete_nodes{instance="a",metric="latency_ms",kind="distribution"}', values: 0x9 1x1 0x38}
    promql_expr_test:
      - eval_time: 19m30s
        expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing"}[19m45s]))
        exp_samples: [{labels: '{alertname="PeerstatP99High"}', value: 36}]
      - {eval_time: 21m, expr: ALERTS, exp_samples: []}

  - name: a high p99 keeps firing when the slow node comes back as slow as it was
    interval: 30s
    input_series: # It is down from 5m to 15m, and well at 25m.
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x80}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x80}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 100x9 99x19 100x50}
      - {series: 'peerstat_answer_expected_nodes{instance="a"}', values: 100x80}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="gauge"}', values: 1x9 0.99x19 1x50}
      - {series: 'peerstat_fleet_quantile{instance="a",metric="latency_ms",kind="gauge",q="0.99"}', values: 900x9 80x19 900x19 80x30}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="gauge"}', values: 900x9 80x19 900x19 80x30}
      - {series: 'peerstat_recent_p99{instance="a",metric="latency_ms",kind="gauge"}', values: 900x9 80x25 900x13 80x30}
    promql_expr_test:
      - eval_time: 24m30s
        expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing"}[24m45s]))
        exp_samples: [{labels: '{alertname="PeerstatP99High"}', value: 46}]
      - {eval_time: 26m, expr: ALERTS, exp_samples: []}

  - name: a high p99 ends with a low answer, though each minute still has a blip
    interval: 30s
    input_series:
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x80}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x80}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="gauge"}', values: 1x80}
      - {series: 'peerstat_fleet_quantile{instance="a",metric="latency_ms",kind="gauge",q="0.99"}', values: 900x19 80x60}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="gauge"}', values: 900x80}
      - {series: 'peerstat_recent_p99{instance="a",metric="latency_ms",kind="gauge"}', values: 900x29 80x50}
    promql_expr_test:
      - eval_time: 14m30s
        expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing"}[14m45s]))
        exp_samples: [{labels: '{alertname="PeerstatP99High"}', value: 26}]
      - {eval_time: 16m, expr: ALERTS, exp_samples: []}

  - name: a histogram's high p99 keeps firing when it has only a bracket
    interval: 30s
    input_series: # It has no value from 5m, and is surely low from 20m.
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x80}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x80}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="histogram"}', values: 1x80}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="histogram"}', values: 1000x9 stale}
      - {series: 'peerstat_fleet_quantile_high{instance="a",metric="latency_ms",kind="histogram",q="0.99"}', values: 1000x9 5000x29 250x40}
    promql_expr_test:
      - eval_time: 19m30s
        expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing"}[19m45s]))
        exp_samples: [{labels: '{alertname="PeerstatP99High"}', value: 36}]
      - {eval_time: 21m, expr: ALERTS, exp_samples: []}

  - name: a quarter of the feeders of a metric that few nodes report fire, and do not clear a high p99
    interval: 30s
    input_series: # One of four in a fleet of ten dies at 20m, and is back and well at 30m.
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x80}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x80}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="distribution"}', values: 0.4x39 0.3x19 0.4x20}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 10x80}
      - {series: 'peerstat_answer_expected_nodes{instance="a"}', values: 10x80}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="distribution"}', values: 900x39 80x40}
    promql_expr_test:
      - eval_time: 29m30s
        expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing"}[29m45s]))
        exp_samples: [{labels: '{alertname="PeerstatP99High"}', value: 56}, {labels: '{alertname="PeerstatFeedersSilent"}', value: 8}]
      - {eval_time: 31m, expr: ALERTS, exp_samples: []}

  - name: a deploy of a small tier, and another tier that joins, are no silent feeders
    interval: 30s
    input_series: # From 20m, three of ten nodes restart in turn. In the other fleet four feeders get two neighbours.
      - {series: 'peerstat_answer_status{fleet="deploy",instance="a",status="converged"}', values: 1x80}
      - {series: 'peerstat_answer_counted_nodes{fleet="deploy",instance="a"}', values: 10x40 9x3 10 9x3 10 9x3 10x25}
      - {series: 'peerstat_answer_expected_nodes{fleet="deploy",instance="a"}', values: 10x80}
      - {series: 'peerstat_fleet_coverage_ratio{fleet="deploy",instance="a",metric="latency_ms",kind="gauge"}', values: 0.3x39 0.2x15 0.3x24}
      - {series: 'peerstat_answer_status{fleet="growth",instance="b",status="converged"}', values: 1x80}
      - {series: 'peerstat_answer_epoch{fleet="growth",instance="b"}', values: 1+3x80}
      - {series: 'peerstat_answer_counted_nodes{fleet="growth",instance="b"}', values: 4x39 6x40}
      - {series: 'peerstat_answer_expected_nodes{fleet="growth",instance="b"}', values: 4x39 6x40}
      - {series: 'peerstat_fleet_coverage_ratio{fleet="growth",instance="b",metric="latency_ms",kind="gauge"}', values: 1x39 0.667x40}
    promql_expr_test:
      - {eval_time: 40m, expr: 'count_over_time(ALERTS[40m])', exp_samples: []}

  - name: feeders that die soon after a node has joined fire
    interval: 30s
    input_series: # A seventh node joins at 20m, and five feeders die at 21m.
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x60}
      - {series: 'peerstat_answer_epoch{instance="a"}', values: 1+3x60}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 6x39 7x20}
      - {series: 'peerstat_answer_expected_nodes{instance="a"}', values: 6x39 7x20}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="gauge"}', values: 1x41 0.29x18}
    promql_expr_test:
      - {eval_time: 26m, expr: 'count(ALERTS{alertname="PeerstatFeedersSilent",alertstate="firing"})', exp_samples: [{labels: '{}', value: 1}]}

  - name: a high p99 holds if a quarter of its few feeders die soon after they began
    interval: 30s
    input_series:
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x80}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x80}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="distribution"}', values: 0.4x9 0.3x19 0.4x50}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="distribution"}', values: 900x9 80x70}
    promql_expr_test:
      - eval_time: 14m30s
        expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing"}[14m45s]))
        exp_samples: [{labels: '{alertname="PeerstatP99High"}', value: 26}]
      - {eval_time: 16m, expr: ALERTS, exp_samples: []}

  - name: a high p99 of a metric that is fed only between scrapes fires, and ends
    interval: 30s
    input_series:
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x80}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x80}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="gauge"}', values: 900x19 80x60}
      - {series: 'peerstat_fleet_minute_coverage_ratio{instance="a",metric="latency_ms",kind="gauge"}', values: 0.33x80}
    promql_expr_test:
      - eval_time: 9m30s
        expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing"}[9m45s]))
        exp_samples: [{labels: '{alertname="PeerstatP99High"}', value: 16}]
      - {eval_time: 11m, expr: ALERTS, exp_samples: []}

  - name: a high p99 of a metric that is fed only between scrapes keeps firing while its slow feeder is dead
    interval: 30s
    input_series:
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x80}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x80}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="gauge"}', values: 900x19 80x60}
      - {series: 'peerstat_fleet_minute_coverage_ratio{instance="a",metric="latency_ms",kind="gauge"}', values: 0.33x19 0.22x19 0.33x40}
    promql_expr_test:
      - eval_time: 19m30s
        expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing"}[19m45s]))
        exp_samples: [{labels: '{alertname="PeerstatP99High"}', value: 36}]
      - {eval_time: 21m, expr: ALERTS, exp_samples: []}

  - name: a histogram's high p99 keeps firing on a high bracket, though the minute's worst is low
    interval: 30s
    input_series: # From 5m only a low epoch has a value, and all are surely low from 20m.
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x80}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x80}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="histogram"}', values: 1x80}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="histogram"}', values: 1000x9 50x70}
      - {series: 'peerstat_fleet_quantile_high{instance="a",metric="latency_ms",kind="histogram",q="0.99"}', values: 1000x9 5000x29 250x40}
    promql_expr_test:
      - eval_time: 19m30s
        expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing"}[19m45s]))
        exp_samples: [{labels: '{alertname="PeerstatP99High"}', value: 36}]
      - {eval_time: 21m, expr: ALERTS, exp_samples: []}

  - name: a high p99 on the cut-off side fires though the other side is well
    interval: 30s
    input_series:
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x10}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="gauge"}', values: 80x10}
      - {series: 'peerstat_partial_worst_p99{instance="b",metric="latency_ms",kind="gauge"}', values: 900x10}
    promql_expr_test:
      - eval_time: 3m
        expr: group by (alertname) (ALERTS{alertstate="firing"})
        exp_samples: [{labels: '{alertname="PeerstatP99High"}', value: 1}]

  - name: dead feeders fire, and do not clear a high p99
    interval: 30s
    input_series: # Half die at 5m, the rest at 15m.
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x60}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x60}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="gauge"}', values: 1x9 0.5x19 stale}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="gauge"}', values: 900x9 80x19 stale}
    promql_expr_test:
      - eval_time: 30m
        expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing"}[30m]))
        exp_samples:
          - {labels: '{alertname="PeerstatP99High"}', value: 57}
          - {labels: '{alertname="PeerstatFeedersSilent"}', value: 41}

  - name: nodes that never stop restarting, and an agent's lasting problem, fire in the end
    interval: 30s
    input_series:
      - {series: 'peerstat_answer_status{instance="a",status="partial"}', values: 1x130}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 50x130}
      - {series: 'peerstat_answer_restarting_nodes{instance="a"}', values: 50x130}
      - {series: 'peerstat_answer_expected_nodes{instance="a"}', values: 100x130}
      - {series: 'peerstat_problem{instance="a",code="clock"}', values: 1x130}
    promql_expr_test:
      - eval_time: 61m
        expr: group by (alertname) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="PeerstatLongPartial"}', value: 1}
          - {labels: '{alertname="PeerstatAgentProblem"}', value: 1}

  - name: errors that fall to zero and a quiet night are quiet
    interval: 30s
    input_series: # From 30m the nodes that see a request fall from all to a third, over two hours.
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x360}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x360}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 100x360}
      - {series: 'peerstat_answer_feeding_nodes{instance="a"}', values: 100x59 100-0.28x239 33x60}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="errors",kind="counter"}', values: 1x59 stale}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="distribution"}', values: 1x59 1-0.0028x239 0.33x60}
    promql_expr_test:
      - {eval_time: 3h, expr: 'count_over_time(ALERTS[3h])', exp_samples: []}

  - name: a high p99 ends when it is low again, though only 85% of the nodes see a request by then
    interval: 30s
    input_series:
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x40}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x40}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 100x40}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="distribution"}', values: 1x19 0.85x20}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="distribution"}', values: 900x23 80x16}
      - {series: 'peerstat_recent_p99{instance="a",metric="latency_ms",kind="distribution"}', values: 800x31 80x8}
    promql_expr_test:
      - {eval_time: 11m30s, expr: 'count(ALERTS{alertname="PeerstatP99High",alertstate="firing"})', exp_samples: [{labels: '{}', value: 1}]}
      - {eval_time: 12m, expr: ALERTS, exp_samples: []}

  - name: a blip in every minute is quiet while the p99 of five minutes is under the limit
    interval: 30s
    input_series:
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x40}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x40}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 100x40}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="distribution"}', values: 900x40}
      - {series: 'peerstat_recent_p99{instance="a",metric="latency_ms",kind="distribution"}', values: 200x40}
    promql_expr_test:
      - {eval_time: 20m, expr: 'count_over_time(ALERTS[20m])', exp_samples: []}

  - name: a fall in feeders fires for an hour, and having none at all fires on
    interval: 30s
    input_series: # A third die at 10m, and the rest at 2h.
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x480}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x480}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 100x480}
      - {series: 'peerstat_answer_feeding_nodes{instance="a"}', values: 100x19 66x219 0x240}
    promql_expr_test:
      - {eval_time: 69m, expr: 'count(ALERTS{alertname="PeerstatFeedersSilent",alertstate="firing"})', exp_samples: [{labels: '{}', value: 1}]}
      - {eval_time: 71m, expr: ALERTS, exp_samples: []}
      - {eval_time: 4h, expr: 'count(ALERTS{alertname="PeerstatFeedersSilent",alertstate="firing"})', exp_samples: [{labels: '{}', value: 1}]}

  - name: each fleet that cannot be scraped fires, whatever its job is called and whether or not it ever could be
    interval: 30s
    input_series:
      - {series: 'up{job="peerstat-fleet",fleet="eu",instance="a"}', values: 1x20}
      - {series: 'up{job="peerstat-fleet",fleet="eu",instance="b"}', values: 0x20}
      - {series: 'peerstat_answer_status{job="peerstat-fleet",fleet="eu",instance="a",status="converged"}', values: 1x20}
      - {series: 'up{job="peerstat-fleet",fleet="us",instance="c"}', values: 0x20}
      - {series: 'up{job="edge",instance="d"}', values: 1x9 0x10}
      - {series: 'peerstat_answer_status{job="edge",instance="d",status="converged"}', values: 1x9 stale}
      - {series: 'up{job="nginx",instance="e"}', values: 0x20}
    promql_expr_test:
      - eval_time: 10m
        expr: group by (alertname, job, fleet) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="PeerstatNoAnswer",job="peerstat-fleet",fleet="us"}', value: 1}
          - {labels: '{alertname="PeerstatNoAnswer",job="edge"}', value: 1}

  - name: dropped metrics, lost input, a first burst of drops and unreached seeds fire, in a partial answer too
    interval: 30s
    input_series:
      - {series: 'peerstat_answer_status{instance="a",status="partial"}', values: 1x40}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 100x40}
      - {series: 'peerstat_answer_unreached_seeds{instance="a"}', values: 2x40}
      - {series: 'peerstat_answer_metrics_dropped{instance="a"}', values: 1x9 0x2 1x27}
      - {series: 'peerstat_answer_incomplete_nodes{instance="a"}', values: 1x40}
      - {series: 'peerstat_partial_incomplete_nodes{instance="a",metric="requests",kind="counter"}', values: 8x40}
      - {series: 'peerstat_drops_total{instance="a",reason="statsd_malformed"}', values: _x29 0 5000x10}
      - {series: 'peerstat_drops_total{instance="a",reason="statsd_unwanted"}', values: 0+100x40}
    promql_expr_test:
      - eval_time: 20m
        expr: group by (alertname, metric, reason) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="PeerstatUnreachedSeeds"}', value: 1}
          - {labels: '{alertname="PeerstatMetricsDropped"}', value: 1}
          - {labels: '{alertname="PeerstatIncomplete",metric="requests"}', value: 1}
          - {labels: '{alertname="PeerstatInputDropped",reason="statsd_malformed"}', value: 1}

  - name: a failed rollout fires, and a high p99 holds though the nodes that are left are fast
    interval: 30s
    input_series: # 66 nodes stop at 5m, and have departed from 6m to 66m. The job peerstat-slo sees that too.
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x9 0x1 1x130}
      - {series: 'peerstat_answer_status{instance="a",status="partial"}', values: 0x9 1x1 0x130}
      - {series: 'peerstat_answer_epoch{instance="a"}', values: 1+3x142}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x142}
      - {series: 'peerstat_answer_expected_nodes{instance="a"}', values: 100x11 34x130}
      - {series: 'peerstat_answer_departed_nodes{instance="a"}', values: 0x11 66x119 0x10}
      - {series: 'peerstat_answer_expected_nodes{job="peerstat-slo",instance="a"}', values: 100x11 34x130}
      - {series: 'peerstat_answer_departed_nodes{job="peerstat-slo",instance="a"}', values: 0x11 66x119 0x10}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="gauge"}', values: 1x9 stale _ 1x130}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="gauge"}', values: 900x9 stale _ 80x130}
    alert_rule_test:
      - eval_time: 8m
        alertname: PeerstatFleetShrank
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: 66 nodes, over a quarter of the fleet, have stopped and not come back.
              description: Answers now describe the rest alone. Unless this is a planned scale-in, "peerstat missing" lists the nodes to look at.
    promql_expr_test:
      - eval_time: 65m30s
        expr: sum by (alertname) (count_over_time(ALERTS{alertstate="firing"}[66m]))
        exp_samples:
          - {labels: '{alertname="PeerstatP99High"}', value: 128} # every evaluation from 2m on
          - {labels: '{alertname="PeerstatFleetShrank"}', value: 116} # every evaluation from 8m on
      - {eval_time: 68m, expr: ALERTS, exp_samples: []}

  - name: a small region that stops fires, and holds a high p99
    interval: 30s
    input_series:
      - {series: 'peerstat_answer_status{instance="a",status="converged"}', values: 1x40}
      - {series: 'peerstat_answer_epoch{instance="a"}', values: 1+3x40}
      - {series: 'peerstat_answer_missing_regions{instance="a"}', values: 0x40}
      - {series: 'peerstat_answer_expected_nodes{instance="a"}', values: 100x9 97x30}
      - {series: 'peerstat_answer_departed_nodes{instance="a"}', values: 0x9 3x30}
      - {series: 'peerstat_answer_departed_region{instance="a",region="syd"}', values: _x10 1x30}
      - {series: 'peerstat_fleet_coverage_ratio{instance="a",metric="latency_ms",kind="gauge"}', values: 1x40}
      - {series: 'peerstat_fleet_worst_p99{instance="a",metric="latency_ms",kind="gauge"}', values: 900x9 80x30}
    promql_expr_test:
      - eval_time: 20m
        expr: group by (alertname, region) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="PeerstatP99High"}', value: 1}
          - {labels: '{alertname="PeerstatFleetShrank",region="syd"}', value: 1}

  - name: a slow scale-in, and a third of the nodes that are back in under two minutes, are quiet
    interval: 30s
    input_series: # One fleet loses a node every 90 s for an hour.
      - {series: 'peerstat_answer_status{fleet="evening",instance="a",status="converged"}', values: 1x120}
      - {series: 'peerstat_answer_epoch{fleet="evening",instance="a"}', values: 1+3x120}
      - {series: 'peerstat_answer_expected_nodes{fleet="evening",instance="a"}', values: 100-0.33x120}
      - {series: 'peerstat_answer_departed_nodes{fleet="evening",instance="a"}', values: 0+0.33x120}
      - {series: 'peerstat_answer_status{fleet="deploy",instance="b",status="converged"}', values: 1x120}
      - {series: 'peerstat_answer_epoch{fleet="deploy",instance="b"}', values: 1+3x120}
      - {series: 'peerstat_answer_expected_nodes{fleet="deploy",instance="b"}', values: 100x19 67x1 100x2 67x1 100x93}
      - {series: 'peerstat_answer_departed_nodes{fleet="deploy",instance="b"}', values: 0x19 33x1 0x2 33x1 0x93}
    promql_expr_test:
      - {eval_time: 1h, expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', exp_samples: []}

  - name: labelled metrics that keep lacking nodes fire, and so does input that is lost between scrapes
    interval: 30s
    input_series: # A third of the nodes are incomplete in one epoch of three, which is never the one that is scraped.
      - {series: 'peerstat_answer_status{instance="a",status="partial"}', values: 1x40}
      - {series: 'peerstat_answer_counted_nodes{instance="a"}', values: 100x40}
      - {series: 'peerstat_answer_labelled_counted_nodes{instance="a"}', values: 60x40}
      - {series: 'peerstat_answer_restarting_nodes{instance="a"}', values: 0x40}
      - {series: 'peerstat_answer_expected_nodes{instance="a"}', values: 100x40}
      - {series: 'peerstat_answer_epochs_total{instance="a"}', values: 0+3x40}
      - {series: 'peerstat_partial_incomplete_nodes{instance="a",metric="queue",kind="gauge"}', values: 0x40}
      - {series: 'peerstat_incomplete_total{instance="a",metric="queue",kind="gauge"}', values: 0+33x40}
    promql_expr_test:
      - eval_time: 20m
        expr: group by (alertname, metric) (ALERTS{alertstate="firing"})
        exp_samples:
          - {labels: '{alertname="PeerstatPartition"}', value: 1}
          - {labels: '{alertname="PeerstatIncomplete",metric="queue"}', value: 1}
