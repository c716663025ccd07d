# A Prometheus configuration for one cluster. See docs/monitoring.md.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  # The rule SscReplicaDown depends on this name.
  - job_name: ssc
    authorization:
      credentials_file: metrics.token
    static_configs:
      # One target per replica: the --metrics-port of its host, and the following ports for further replicas.
      - targets: [a1.example.net:9100, a1.example.net:9101]
