global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: reprise
    file_sd_configs:
      # From `reprise cluster targets`; see reprise-targets.service.
      - files: [/var/lib/prometheus/reprise.json]
