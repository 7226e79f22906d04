# promtool test rules cli/src/test/prometheus/alerts.yml
# Each rule must fire for the instance "bad", and not for "good", which is just inside the limit.
rule_files: [../../dist/share/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'up{job="gavel",instance="bad"}', values: 0x30 }
      - { series: 'up{job="gavel",instance="good"}', values: 1x30 }
      - { series: 'gavel_ready{job="gavel",instance="bad"}', values: 0x30 }
      - { series: 'gavel_ready{job="gavel",instance="good"}', values: 1x30 }
      - { series: 'gavel_warm{job="gavel",instance="bad"}', values: 0x30 }
      - { series: 'gavel_warm{job="gavel",instance="good"}', values: 1x30 }
      - { series: 'gavel_validators_voting{job="gavel",instance="bad"}', values: 15x30 }
      - { series: 'gavel_validators_voting{job="gavel",instance="good"}', values: 16x30 }
      - { series: 'gavel_quorum{job="gavel",instance="bad"}', values: 14x30 }
      - { series: 'gavel_quorum{job="gavel",instance="good"}', values: 14x30 }
      - { series: 'gavel_validator_missing{job="gavel",instance="bad",shard="3",validator="east"}', values: 2x30 }
      - { series: 'gavel_validator_missing{job="gavel",instance="good",shard="4",validator="east"}', values: 1x30 }
      - { series: 'gavel_clock_ahead_seconds{job="gavel",instance="bad"}', values: -0.2+0x30 }
      - { series: 'gavel_clock_ahead_seconds{job="gavel",instance="good"}', values: 0.05x30 }
      - { series: 'gavel_disk_free_bytes{job="gavel",instance="bad"}', values: 5e9x30 }
      - { series: 'gavel_disk_free_bytes{job="gavel",instance="good"}', values: 6e9x30 }
      - { series: 'gavel_store_sync_seconds_bucket{job="gavel",instance="bad",le="0.05"}', values: 0+80x30 }
      - { series: 'gavel_store_sync_seconds_bucket{job="gavel",instance="good",le="0.05"}', values: 0+95x30 }
      - { series: 'gavel_store_sync_seconds_bucket{job="gavel",instance="bad",le="0.1"}', values: 0+100x30 }
      - { series: 'gavel_store_sync_seconds_bucket{job="gavel",instance="good",le="0.1"}', values: 0+100x30 }
      - { series: 'gavel_store_sync_seconds_bucket{job="gavel",instance="bad",le="+Inf"}', values: 0+100x30 }
      - { series: 'gavel_store_sync_seconds_bucket{job="gavel",instance="good",le="+Inf"}', values: 0+100x30 }
      - { series: 'gavel_core_delay_seconds{job="gavel",instance="bad"}', values: 0.3x30 }
      - { series: 'gavel_core_delay_seconds{job="gavel",instance="good"}', values: 0.2x30 }
      - { series: 'gavel_peer_malformed_total{job="gavel",instance="bad"}', values: 0x15 1x15 }
      - { series: 'gavel_peer_malformed_total{job="gavel",instance="good"}', values: 1x30 }
    alert_rule_test:
      - alertname: GavelDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel, instance: bad, severity: page }
            exp_annotations: { summary: "bad does not answer. Its log's last line says why it stopped." }
      - alertname: GavelNotReady
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel, instance: bad, severity: page }
            exp_annotations: { summary: "bad is recovering, refilling, without a quorum, or has sealed an auction early." }
      - alertname: GavelCold
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel, instance: bad, severity: ticket }
            exp_annotations: { summary: "bad has not warmed up. The doctor says why." }
      - alertname: GavelFewToSpare
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel, instance: bad, severity: page }
            exp_annotations: { summary: "The shard of bad can lose at most one more validator." }
      - alertname: GavelNoQuorum
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel, shard: "3", validator: east, severity: page }
            exp_annotations: { summary: "Shard 3 has no quorum, and misses east." }
      - alertname: GavelClockSkew
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel, instance: bad, severity: page }
            exp_annotations: { summary: "The clock of bad is more than 100 ms from its peers'." }
      - alertname: GavelDiskLow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel, instance: bad, severity: ticket }
            exp_annotations: { summary: "bad has under 5 GiB free. Archive old auctions." }
      - alertname: GavelDiskSlow
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel, instance: bad, severity: ticket }
            exp_annotations: { summary: "Synced writes on bad take over 50 ms, which delays receipts." }
      - alertname: GavelOverloaded
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel, instance: bad, severity: ticket }
            exp_annotations: { summary: "Events on bad wait over 250 ms for the core thread." }
      - alertname: GavelPeerMisbehaves
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel, instance: bad, severity: ticket }
            exp_annotations: { summary: "A peer sent bad what no honest one sends. The log names it." }
  - interval: 1m
    input_series:
      - { series: 'up{job="gavel-exchange",instance="bad"}', values: 0x30 }
      - { series: 'up{job="gavel-exchange",instance="good"}', values: 1x30 }
      - { series: 'gavel_exchange_round_timestamp_seconds{job="gavel-exchange",instance="bad"}', values: 599x30 }
      - { series: 'gavel_exchange_round_timestamp_seconds{job="gavel-exchange",instance="good"}', values: 600x30 }
      - { series: 'gavel_exchange_cluster_unreachable{job="gavel-exchange",instance="bad"}', values: 1x30 }
      - { series: 'gavel_exchange_cluster_unreachable{job="gavel-exchange",instance="good"}', values: 0x30 }
      - { series: 'gavel_exchange_files_missing{job="gavel-exchange",instance="bad"}', values: 1x30 }
      - { series: 'gavel_exchange_files_missing{job="gavel-exchange",instance="good"}', values: 0x30 }
      - { series: 'gavel_exchange_files_unheeded{job="gavel-exchange",instance="bad"}', values: 1x30 }
      - { series: 'gavel_exchange_files_unheeded{job="gavel-exchange",instance="good"}', values: 0x30 }
      - { series: 'gavel_exchange_days_unlisted{job="gavel-exchange",instance="bad"}', values: 1x30 }
      - { series: 'gavel_exchange_days_unlisted{job="gavel-exchange",instance="good"}', values: 0x30 }
      - { series: 'gavel_exchange_validators_unready{job="gavel-exchange",instance="bad"}', values: 1x30 }
      - { series: 'gavel_exchange_validators_unready{job="gavel-exchange",instance="good"}', values: 0x30 }
      - { series: 'gavel_exchange_validators_spare{job="gavel-exchange",instance="bad"}', values: 0x30 }
      - { series: 'gavel_exchange_validators_spare{job="gavel-exchange",instance="good"}', values: 1x30 }
      - { series: 'gavel_exchange_result_overdue_seconds{job="gavel-exchange",instance="bad"}', values: 31x30 }
      - { series: 'gavel_exchange_result_overdue_seconds{job="gavel-exchange",instance="good"}', values: 30x30 }
      - { series: 'gavel_exchange_steps_failing{job="gavel-exchange",instance="bad"}', values: 1x30 }
      - { series: 'gavel_exchange_steps_failing{job="gavel-exchange",instance="good"}', values: 0x30 }
      - { series: 'gavel_exchange_unfinished_seconds{job="gavel-exchange",instance="bad"}', values: 1801x30 }
      - { series: 'gavel_exchange_unfinished_seconds{job="gavel-exchange",instance="good"}', values: 1800x30 }
      - { series: 'gavel_exchange_audits_failed{job="gavel-exchange",instance="bad"}', values: 1x30 }
      - { series: 'gavel_exchange_audits_failed{job="gavel-exchange",instance="good"}', values: 0x30 }
    alert_rule_test:
      - alertname: GavelExchangeDown
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel-exchange, instance: bad, severity: page }
            exp_annotations: { summary: "gavel exchange run does not answer at bad." }
      - alertname: GavelExchangeStuck
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel-exchange, instance: bad, severity: page }
            exp_annotations: { summary: "bad has finished no round for ten minutes. Restart it." }
      - alertname: GavelExchangeCutOff
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel-exchange, instance: bad, severity: page }
            exp_annotations: { summary: "No quorum answers bad." }
      - alertname: GavelExchangeFileMissing
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel-exchange, instance: bad, severity: page }
            exp_annotations: { summary: "A day's capacity file has not come. The log of bad names it." }
      - alertname: GavelExchangeFileUnheeded
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel-exchange, instance: bad, severity: page }
            exp_annotations: { summary: "A capacity file in the inbox of bad differs from its open auction. Amend that." }
      - alertname: GavelExchangeNotListed
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel-exchange, instance: bad, severity: page }
            exp_annotations: { summary: "A day's auction is not listed. The log of bad says why." }
      - alertname: GavelExchangeSpareLost
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel-exchange, instance: bad, severity: ticket }
            exp_annotations: { summary: "A validator is not ready, as bad sees it. gavel exchange ready names it." }
      - alertname: GavelExchangeNoSpare
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel-exchange, instance: bad, severity: page }
            exp_annotations: { summary: "No validator is to spare, as bad sees it." }
      - alertname: GavelExchangeResultLate
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel-exchange, instance: bad, severity: page }
            exp_annotations: { summary: "An auction has no result 30 s after its close, as bad sees it." }
      - alertname: GavelExchangeStepFailing
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel-exchange, instance: bad, severity: page }
            exp_annotations: { summary: "bad cannot publish or audit a result. Its log says why." }
      - alertname: GavelExchangeUnfinished
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel-exchange, instance: bad, severity: ticket }
            exp_annotations: { summary: "bad has not published and audited an auction half an hour after its close." }
      - alertname: GavelExchangeAuditFailed
        eval_time: 20m
        exp_alerts:
          - exp_labels: { job: gavel-exchange, instance: bad, severity: page }
            exp_annotations: { summary: "An audit did not pass. bad has the report in its folder audits." }
