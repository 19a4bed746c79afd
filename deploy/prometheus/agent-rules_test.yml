rule_files: [agent-rules.yml]
tests:
  # All is well for ten minutes, and then everything goes wrong.
  - interval: 1m
    input_series:
      - {series: 'peerstat_fleet_quantile{metric="latency_ms", kind="gauge", q="0.99"}', values: 40x10 stale}
      - {series: 'peerstat_partial_quantile{metric="latency_ms", kind="gauge", q="0.99"}', values: _x11 900x20}
      - {series: 'peerstat_fleet_total{metric="requests", status="200"}', values: 0+1000x31}
      - {series: 'peerstat_fleet_total{metric="requests", status="503"}', values: 0+10x10 200+100x20}
      - {series: peerstat_answer_counted_nodes, values: 9x10 6x20}
      - {series: peerstat_answer_restarting_nodes, values: 0x31}
      - {series: peerstat_answer_expected_nodes, values: 9x31}
      - {series: 'peerstat_answer_region_counted_nodes{region="sin"}', values: 3x10 0x20}
      - {series: 'peerstat_answer_region_expected_nodes{region="sin"}', values: 3x31}
      - {series: peerstat_answer_metrics_dropped, values: 0x10 1x20}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m}
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="PeerstatP99High"}', value: 1}
          - {labels: '{alertname="PeerstatSLOFastBurn"}', value: 1}
          - {labels: '{alertname="PeerstatPartition"}', value: 1}
          - {labels: '{alertname="PeerstatRegionMissing"}', value: 1}
          - {labels: '{alertname="PeerstatMetricsDropped"}', value: 1}
