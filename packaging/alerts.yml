# Example alerts for Prometheus. They expect every node's /metrics to be scraped by a job named "millrace".
groups:
  - name: millrace
    rules:
      - alert: MillraceNodeDown
        expr: up{job="millrace"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down. One more loss may stop writes."

      - alert: MillraceNoMajority
        expr: millrace_replicas_without_majority > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot reach a majority for {{ $value }} replicas. See `millrace status`."

      - alert: MillraceReplicasRecovering
        expr: millrace_replicas_recovering > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Replicas on {{ $labels.instance }} are not back at work. `millrace status` says why."

      - alert: MillraceNodeStopped
        expr: millrace_node_stopped > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has another history than its cluster, and has stopped. Keep its disk, and see docs/guide/recovery.md."

      - alert: MillraceWatermarkBehind
        expr: millrace_watermark_lag_seconds > 120
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "Finals are {{ $value | humanizeDuration }} late. millrace.feeds shows what holds the watermark."

      # The next two see only the tables that Prometheus's user may read.
      - alert: MillraceWritesSlow
        expr: >-
          histogram_quantile(0.99, sum by (table, le) (rate(millrace_acknowledgement_seconds_bucket[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Writes to {{ $labels.table }} are slow. millrace.feeds shows what slows them."

      - alert: MillraceFinalsBehind
        expr: max by (table) (millrace_table_finals_behind_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Finals of {{ $labels.table }} trail its watermark. millrace.views shows which."

      - alert: MillraceBackupFailed
        expr: max(increase(millrace_backups_failed_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "A backup has failed. millrace.backups says why."

      - alert: MillraceRecordsSetAside
        expr: >-
          sum by (outcome) (increase(millrace_records_total{outcome=~"late|future|expired|conflict|invalid"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Records are being set aside as {{ $labels.outcome }}. See the tables named *_aside."

      - alert: MillraceDiskFilling
        expr: predict_linear(millrace_disk_free_bytes[1h], 6 * 3600) < 0
        for: 30m
        labels: {severity: critical}
        annotations:
          summary: "At this rate {{ $labels.instance }} has no room within six hours."

      - alert: MillraceLogFull
        expr: millrace_log_full > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} takes no records: its disk is full or failing."

      - alert: MillraceMergesBehind
        expr: millrace_lsm_merges_behind > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Merges on {{ $labels.instance }} do not keep up."

      # These counters appear with their first event, which increase() would miss.
      - alert: MillraceDamageFound
        expr: millrace_lsm_damage_found_total > 0 or millrace_log_damaged_total > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has found damaged data since it started. Check its disk."

      - alert: MillracePublicationFailing
        expr: millrace_publications_failing > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A publication on {{ $labels.instance }} is failing or stopped. See millrace.publications."

      - alert: MillraceKafkaFailing
        expr: increase(millrace_kafka_errors_total[2m]) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A subscription on {{ $labels.instance }} is failing. See millrace.subscriptions."

      - alert: MillraceKafkaSettingAside
        expr: millrace_kafka_readers_setting_aside > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A subscription on {{ $labels.instance }} sets most of its messages aside. See millrace.subscriptions."

      - alert: MillraceKafkaLoss
        expr: increase(millrace_kafka_losses_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "Kafka deleted messages that {{ $labels.instance }} had not read. See millrace.subscriptions."

      # Only nodes with --tls-cert have this metric.
      - alert: MillraceCertificateExpiring
        expr: millrace_tls_certificate_seconds_left < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} needs renewing."
