# An example of the scrape jobs. Put your own addresses in place of these.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml
  - slo.yml

scrape_configs:
  # The fleet's figures. Every agent serves the same ones, so scrape a few, in different regions,
  # and combine them with max, never sum.
  - job_name: peerstat-fleet
    metrics_path: /metrics/fleet
    # authorization: {credentials_file: /etc/prometheus/peerstat-read-token}
    static_configs:
      - targets: ["fra-1.example.net:7480", "iad-1.example.net:7480", "sin-1.example.net:7480"]

  # The totals that slo.yml needs: put in your own metrics, label and latency limit.
  - job_name: peerstat-slo
    metrics_path: /metrics/fleet
    params: {metric: [requests, request_ms], by: [status], le: ["300"]}
    # authorization: {credentials_file: /etc/prometheus/peerstat-read-token}
    static_configs:
      - targets: ["fra-1.example.net:7480", "iad-1.example.net:7480", "sin-1.example.net:7480"]
    # The first job has the rest, and alerts.yml would fire twice for it.
    metric_relabel_configs:
      - {source_labels: [__name__], regex: ".*_total|peerstat_answer_(expected_nodes|departed_.*)", action: keep}

  # Each agent's own health. Scrape as many agents as you care to watch.
  - job_name: peerstat-agent
    # authorization: {credentials_file: /etc/prometheus/peerstat-read-token}
    static_configs:
      - targets: ["fra-1.example.net:7480", "iad-1.example.net:7480", "sin-1.example.net:7480"]
