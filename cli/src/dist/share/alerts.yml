# Prometheus alerting rules for validators that are scraped as the job "gavel", and for gavel exchange run as "gavel-exchange".
groups:
  - name: gavel
    rules:
      - alert: GavelDown
        expr: up{job="gavel"} == 0
        for: 30s
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} does not answer. Its log's last line says why it stopped." }
      - alert: GavelNotReady
        expr: gavel_ready == 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} is recovering, refilling, without a quorum, or has sealed an auction early." }
      - alert: GavelCold
        expr: gavel_warm == 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has not warmed up. The doctor says why." }
      - alert: GavelFewToSpare
        expr: gavel_validators_voting - gavel_quorum < 2
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The shard of {{ $labels.instance }} can lose at most one more validator." }
      - alert: GavelNoQuorum
        expr: max by (job, shard, validator) (gavel_validator_missing) > 1
        labels: { severity: page }
        annotations: { summary: "Shard {{ $labels.shard }} has no quorum, and misses {{ $labels.validator }}." }
      - alert: GavelClockSkew
        expr: abs(gavel_clock_ahead_seconds) > 0.1
        for: 1m
        labels: { severity: page }
        annotations: { summary: "The clock of {{ $labels.instance }} is more than 100 ms from its peers'." }
      - alert: GavelDiskLow
        expr: gavel_disk_free_bytes < 5 * 1024 ^ 3
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has under 5 GiB free. Archive old auctions." }
      - alert: GavelDiskSlow
        expr: histogram_quantile(0.9, rate(gavel_store_sync_seconds_bucket[10m])) > 0.05
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "Synced writes on {{ $labels.instance }} take over 50 ms, which delays receipts." }
      - alert: GavelOverloaded
        expr: gavel_core_delay_seconds > 0.25
        for: 30s
        labels: { severity: ticket }
        annotations: { summary: "Events on {{ $labels.instance }} wait over 250 ms for the core thread." }
      - alert: GavelPeerMisbehaves
        expr: increase(gavel_peer_malformed_total[10m]) > 0
        labels: { severity: ticket }
        annotations: { summary: "A peer sent {{ $labels.instance }} what no honest one sends. The log names it." }
  - name: gavel-exchange
    rules:
      - alert: GavelExchangeDown
        expr: up{job="gavel-exchange"} == 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "gavel exchange run does not answer at {{ $labels.instance }}." }
      - alert: GavelExchangeStuck
        expr: time() - gavel_exchange_round_timestamp_seconds > 600
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} has finished no round for ten minutes. Restart it." }
      - alert: GavelExchangeCutOff
        expr: gavel_exchange_cluster_unreachable > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "No quorum answers {{ $labels.instance }}." }
      - alert: GavelExchangeFileMissing
        expr: gavel_exchange_files_missing > 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "A day's capacity file has not come. The log of {{ $labels.instance }} names it." }
      - alert: GavelExchangeFileUnheeded
        expr: gavel_exchange_files_unheeded > 0
        for: 1m
        labels: { severity: page }
        annotations: { summary: "A capacity file in the inbox of {{ $labels.instance }} differs from its open auction. Amend that." }
      - alert: GavelExchangeNotListed
        expr: gavel_exchange_days_unlisted > 0
        for: 5m
        labels: { severity: page }
        annotations: { summary: "A day's auction is not listed. The log of {{ $labels.instance }} says why." }
      - alert: GavelExchangeSpareLost
        expr: gavel_exchange_validators_unready > 0
        for: 10m
        labels: { severity: ticket }
        annotations: { summary: "A validator is not ready, as {{ $labels.instance }} sees it. gavel exchange ready names it." }
      - alert: GavelExchangeNoSpare
        expr: gavel_exchange_validators_spare < 1
        for: 2m
        labels: { severity: page }
        annotations: { summary: "No validator is to spare, as {{ $labels.instance }} sees it." }
      - alert: GavelExchangeResultLate
        expr: gavel_exchange_result_overdue_seconds > 30
        labels: { severity: page }
        annotations: { summary: "An auction has no result 30 s after its close, as {{ $labels.instance }} sees it." }
      - alert: GavelExchangeStepFailing
        expr: gavel_exchange_steps_failing > 0
        for: 2m
        labels: { severity: page }
        annotations: { summary: "{{ $labels.instance }} cannot publish or audit a result. Its log says why." }
      - alert: GavelExchangeUnfinished
        expr: gavel_exchange_unfinished_seconds > 1800
        labels: { severity: ticket }
        annotations: { summary: "{{ $labels.instance }} has not published and audited an auction half an hour after its close." }
      - alert: GavelExchangeAuditFailed
        expr: gavel_exchange_audits_failed > 0
        labels: { severity: page }
        annotations: { summary: "An audit did not pass. {{ $labels.instance }} has the report in its folder audits." }
