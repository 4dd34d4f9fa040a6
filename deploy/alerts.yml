# Prometheus rules for the job named tallyhouse. A runbook annotation is a page of docs/.
groups:
  - name: tallyhouse
    rules:
      - alert: TallyhouseNodeDown
        expr: up{job="tallyhouse"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer. Another failure could stop its shards."
          runbook: guides/runbook.md#a-node-is-down

      - alert: TallyhousePartsStopped
        expr: tallyhouse_parts_stopped{job="tallyhouse"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has stopped shards or a stopped store. `tallyhouse status` says why."
          runbook: guides/runbook.md#a-part-is-stopped

      - alert: TallyhouseReplicasWaiting
        expr: replication_groups_waiting{job="tallyhouse"} > 0 or store_recovering{job="tallyhouse"} > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has replicas that are not serving."
          runbook: guides/runbook.md#a-disk-is-lost-or-restored-from-a-copy

      - alert: TallyhouseLeadersUnstable
        expr: sum(rate(replication_elections_total{job="tallyhouse"}[5m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Shards keep changing their leaders.
          runbook: guides/runbook.md#the-network-is-split

      - alert: TallyhouseNodeSlow
        # A node that is slow only under load recovers and relapses, so the gauge need not stay up.
        expr: avg_over_time(cluster_node_slow{job="tallyhouse"}[10m]) > 0.3
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is far slower than its peers, which have taken over its work."
          runbook: guides/runbook.md#a-node-is-slow

      - alert: TallyhouseLinkCut
        expr: transport_links_cut{job="tallyhouse"} > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reaches a peer only through a third node. Its log names the peer."
          runbook: guides/runbook.md#the-network-is-split

      - alert: TallyhouseDiskFull
        expr: replication_disk_full{job="tallyhouse"} > 0 or store_disk_full{job="tallyhouse"} > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no room for new data."
          runbook: guides/runbook.md#a-disk-is-full

      - alert: TallyhouseDiskFailing
        expr: store_disk_failing{job="tallyhouse"} > 0 or increase(store_copies_damaged_total{job="tallyhouse"}[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has failed writes or damaged copies."
          runbook: guides/runbook.md#a-disk-is-damaged-or-slow

      - alert: TallyhouseFlushStuck
        expr: disk_flush_stuck{job="tallyhouse"} > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot write its buffers to disk."
          runbook: guides/runbook.md#a-disk-is-damaged-or-slow

      - alert: TallyhouseObjectUnreadable
        expr: increase(store_copies_unreadable_total{job="tallyhouse"}[5m]) > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks an object that no other node can serve."
          runbook: guides/runbook.md#a-disk-is-damaged-or-slow

      - alert: TallyhouseRepairBehind
        expr: max by (partner) (store_repair_backlog_age_seconds{job="tallyhouse"}) > 600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.partner }} lacks objects that were written over ten minutes ago."
          runbook: internals/object-store.md#background-work

      - alert: TallyhouseBucketBehind
        expr: max(store_bucket_backlog_age_seconds{job="tallyhouse"}) > 1800
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Objects have waited over half an hour to go to the bucket, and fill the disks meanwhile.
          runbook: guides/bucket.md#when-something-goes-wrong

      - alert: TallyhouseBucketFailing
        expr: >-
          increase(store_bucket_failures_total{job="tallyhouse"}[5m]) > 10
          or increase(store_bucket_missing_total{job="tallyhouse"}[5m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot use the bucket, or does not find its objects there."
          runbook: guides/bucket.md#when-something-goes-wrong

      - alert: TallyhouseMaintenanceBehind
        expr: max by (chore) (tallyhouse_backlog_age_seconds{job="tallyhouse"}) > 300
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Tables have waited over five minutes for the chore {{ $labels.chore }}."
          runbook: guides/runbook.md#maintenance-is-behind

      # The age is NaN until the first backup.
      - alert: TallyhouseBackupOld
        expr: absent(tallyhouse_backup_age_seconds{job="tallyhouse"} < 26 * 3600)
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The newest finished backup is over 26 hours old, or there is none.
          runbook: guides/runbook.md#backups

      - alert: TallyhouseUnknownOutcomes
        expr: >-
          sum(rate(tallyhouse_http_requests_seconds_count{job="tallyhouse", status="500"}[5m]))
          / sum(rate(tallyhouse_http_requests_seconds_count{job="tallyhouse"}[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Over 1% of requests end with a 500.
          runbook: guides/runbook.md#a-part-is-stopped

      - alert: TallyhouseCommitsSlow
        expr: >-
          histogram_quantile(0.99, sum by (le) (
          rate(tallyhouse_http_requests_seconds_bucket{job="tallyhouse", route=~"POST .*/commits", status="200"}[5m])
          )) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of commits is over 100 ms.
          runbook: guides/runbook.md#a-disk-is-damaged-or-slow

      - alert: TallyhouseDiskFilling
        expr: >-
          disk_free_bytes{job="tallyhouse"} / disk_size_bytes{job="tallyhouse"} < 0.15
          or predict_linear(disk_free_bytes{job="tallyhouse"}[1h], 4 * 3600) < 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has under 15% of its disk free, or will fill it within four hours."
          runbook: guides/runbook.md#a-disk-is-full

      - alert: TallyhouseQueriesQueued
        expr: sum(tallyhouse_queries_queued{job="tallyhouse"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Queries have been waiting for workers for 15 minutes."
          runbook: guides/queries.md#sharing-the-workers

      - alert: TallyhouseEventsRejected
        expr: >-
          sum(rate(tallyhouse_ingest_rejected_events_total{job="tallyhouse"}[5m]))
          > 0.01 * sum(rate(tallyhouse_ingest_events_total{job="tallyhouse"}[5m]))
          or sum(rate(tallyhouse_http_requests_seconds_count{job="tallyhouse", route=~"POST .*/events", status="400"}[5m]))
          > 0.01 * sum(rate(tallyhouse_http_requests_seconds_count{job="tallyhouse", route=~"POST .*/events"}[5m]))
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of events are skipped as bad, or over 1% of their posts are refused."
          runbook: guides/tenants.md#explaining-a-refusal

      - alert: TallyhouseWritersSlowed
        expr: max(tallyhouse_slowed_tables{job="tallyhouse"} + tallyhouse_slowed_tenants{job="tallyhouse"}) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Writers are being slowed until maintenance catches up."
          runbook: guides/runbook.md#maintenance-is-behind

      - alert: TallyhouseCertificateExpiring
        expr: tls_certificate_left_seconds{job="tallyhouse"} < 14 * 86400
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within two weeks."
          runbook: guides/security.md#tls
