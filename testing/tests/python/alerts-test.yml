# For `promtool test rules`: each fault raises its own alert, and a healthy node raises none.
rule_files: [../../../deploy/alerts.yml]
tests:
  - name: healthy
    interval: 1m
    input_series:
      - {series: 'up{job="tallyhouse"}', values: 1x30}
      - {series: 'disk_free_bytes{job="tallyhouse"}', values: 900-1x30}
      - {series: 'disk_size_bytes{job="tallyhouse"}', values: 1000x30}
      - {series: 'tallyhouse_queries_queued{job="tallyhouse"}', values: 0x10 5x5 0x14}
      - {series: 'tallyhouse_ingest_events_total{job="tallyhouse"}', values: 0+1000x30}
      - {series: 'tallyhouse_ingest_rejected_events_total{job="tallyhouse"}', values: 0+1x30}
      - {series: 'tallyhouse_slowed_tables{job="tallyhouse"}', values: 0x30}
      - {series: 'tallyhouse_slowed_tenants{job="tallyhouse"}', values: 0x30}
      - {series: 'tls_certificate_left_seconds{job="tallyhouse"}', values: 9000000x30}
      - {series: 'tallyhouse_backup_age_seconds{job="tallyhouse"}', values: 86400+60x30}
      - {series: 'replication_groups_waiting{job="tallyhouse"}', values: 25 25 0x28}
      - {series: 'tallyhouse_parts_stopped{job="tallyhouse"}', values: 25 0x29}
      - {series: 'replication_elections_total{job="tallyhouse"}', values: 0 25x29}
      - {series: 'store_disk_full{job="tallyhouse"}', values: 0x30}
      - {series: 'disk_flush_stuck{job="tallyhouse"}', values: 0x30}
      - {series: 'cluster_node_slow{job="tallyhouse"}', values: 0x15 1 0x14}
      - {series: 'transport_links_cut{job="tallyhouse"}', values: 0x18 1 0x10}
      - {series: 'store_copies_damaged_total{job="tallyhouse"}', values: 0x30}
      - {series: 'store_copies_unreadable_total{job="tallyhouse"}', values: 0 1x29}
      - {series: 'store_repair_backlog_age_seconds{job="tallyhouse"}', values: 2x30}
      - {series: 'tallyhouse_backlog_age_seconds{job="tallyhouse"}', values: 5x30}
      - {series: 'store_bucket_backlog_age_seconds{job="tallyhouse"}', values: 60x30}
      - {series: 'store_bucket_failures_total{job="tallyhouse"}', values: 0+1x30}
      - {series: 'tallyhouse_http_requests_seconds_count{job="tallyhouse", status="200"}', values: 0+1000x30}
      - {series: 'tallyhouse_http_requests_seconds_count{job="tallyhouse", status="500"}', values: 0+1x30}
      - series: &quick 'tallyhouse_http_requests_seconds_bucket{job="tallyhouse", route="POST /t/commits", status="200", le="0.1"}'
        values: 0+995x30
      - series: &slow 'tallyhouse_http_requests_seconds_bucket{job="tallyhouse", route="POST /t/commits", status="200", le="0.25"}'
        values: 0+1000x30
      - series: &all 'tallyhouse_http_requests_seconds_bucket{job="tallyhouse", route="POST /t/commits", status="200", le="+Inf"}'
        values: 0+1000x30
    promql_expr_test:
      - {expr: ALERTS, eval_time: 20m, exp_samples: []}

  - name: every fault at once
    interval: 1m
    input_series:
      - {series: 'up{job="tallyhouse"}', values: 0x30}
      - {series: 'disk_free_bytes{job="tallyhouse"}', values: 100x30}
      - {series: 'disk_size_bytes{job="tallyhouse"}', values: 1000x30}
      - {series: 'tallyhouse_queries_queued{job="tallyhouse"}', values: 5x30}
      - {series: 'tallyhouse_ingest_events_total{job="tallyhouse"}', values: 0+1000x30}
      - {series: 'tallyhouse_ingest_rejected_events_total{job="tallyhouse"}', values: 0+50x30}
      - {series: 'tallyhouse_slowed_tables{job="tallyhouse"}', values: 1x30}
      - {series: 'tallyhouse_slowed_tenants{job="tallyhouse"}', values: 0x30}
      - {series: 'tls_certificate_left_seconds{job="tallyhouse"}', values: 90000x30}
      - {series: 'tallyhouse_backup_age_seconds{job="tallyhouse"}', values: 172800+60x30}
      - {series: 'replication_groups_waiting{job="tallyhouse"}', values: 1x30}
      - {series: 'tallyhouse_parts_stopped{job="tallyhouse"}', values: 1x30}
      - {series: 'replication_elections_total{job="tallyhouse"}', values: 0+10x30}
      - {series: 'store_disk_full{job="tallyhouse"}', values: 1x30}
      - {series: 'disk_flush_stuck{job="tallyhouse"}', values: 1x30}
      - {series: 'cluster_node_slow{job="tallyhouse"}', values: 0 1 0 1 1 0 1x4 0 1x6 0 1x10}
      - {series: 'transport_links_cut{job="tallyhouse"}', values: 1x30}
      - {series: 'store_copies_damaged_total{job="tallyhouse"}', values: 0 1x29}
      - {series: 'store_copies_unreadable_total{job="tallyhouse"}', values: 0+1x30}
      - {series: 'store_repair_backlog_age_seconds{job="tallyhouse"}', values: 0+60x30}
      - {series: 'tallyhouse_backlog_age_seconds{job="tallyhouse"}', values: 0+60x30}
      - {series: 'store_bucket_backlog_age_seconds{job="tallyhouse"}', values: 1800+60x30}
      - {series: 'store_bucket_failures_total{job="tallyhouse"}', values: 0+5x30}
      - {series: 'tallyhouse_http_requests_seconds_count{job="tallyhouse", status="200"}', values: 0+1000x30}
      - {series: 'tallyhouse_http_requests_seconds_count{job="tallyhouse", status="500"}', values: 0+20x30}
      - {series: *quick, values: 0+900x30}
      - {series: *slow, values: 0+1000x30}
      - {series: *all, values: 0+1000x30}
    promql_expr_test:
      - expr: count(count by (alertname) (ALERTS{alertstate="firing"}))
        eval_time: 20m
        exp_samples: [{value: 21}]
      - expr: count(ALERTS{alertname="TallyhouseBackupOld", alertstate="firing"})
        eval_time: 30m
        exp_samples: [{value: 1}]
