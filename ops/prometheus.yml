# Scrapes a cluster. List every process in targets.json, put a reader's token in reader.token,
# and copy the cluster's secrets/ca.crt here.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [prometheus-rules.yml]

alerting:
  alertmanagers:
    - static_configs:
        - targets: ["localhost:9093"]

scrape_configs:
  - job_name: obligo
    # Only a cluster from ./obligo up, on loopback, serves plain HTTP. For that one, drop these three lines.
    scheme: https
    tls_config:
      ca_file: ca.crt
    authorization:
      credentials_file: reader.token
    file_sd_configs:
      - files: [targets.json]
