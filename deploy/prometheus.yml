# Scrapes the three machines of node.properties. The alerts expect this job's name.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: tallyhouse
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/tallyhouse-ca.pem
    authorization:
      credentials_file: /etc/prometheus/tallyhouse-admin-token
    static_configs:
      - targets: ["10.0.0.1:8100", "10.0.0.2:8100", "10.0.0.3:8100"]
