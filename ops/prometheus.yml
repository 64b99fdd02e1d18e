# Scrapes a cluster. List every process in targets.json, and put a reader's token in reader.token.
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
    authorization:
      credentials_file: reader.token
    file_sd_configs:
      - files: [targets.json]
