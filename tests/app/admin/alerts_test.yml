# Run with `promtool test rules`. The cluster is healthy for 20 minutes, and then everything fails.
rule_files: [../../../deploy/monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: tracksplit_video_pool_reserved_cores, values: 4x41}
      - {series: tracksplit_max_watermark_lag_seconds, values: 0.2x20 3x20}
      - {series: tracksplit_fenced_results_total, values: 0 5x19 6+1x20}
      - {series: tracksplit_under_replicated_channels, values: 0x20 4x20}
      - {series: tracksplit_recovering_replicas, values: 0x20 4x20}
      - {series: tracksplit_fallback_tracks, values: 0x20 4x20}
      - {series: tracksplit_video_pool_usable_cores, values: 6x20 3x20}
      - {series: tracksplit_refused_channels_total, values: 0x20 1+1x20}
      - {series: tracksplit_active_coordinator, values: 1x20 0x20}
      - {series: tracksplit_is_ready, values: 1x20 0x20}
    promql_expr_test:
      - expr: ALERTS{alertstate="firing"}
        eval_time: 19m
        exp_samples: []
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 39m
        exp_samples:
          - {labels: '{alertname="TracksplitWatermarkLagging"}', value: 1}
          - {labels: '{alertname="TracksplitStaleResultsPersist"}', value: 1}
          - {labels: '{alertname="TracksplitChannelsUnderReplicated"}', value: 1}
          - {labels: '{alertname="TracksplitReplicasRecovering"}', value: 1}
          - {labels: '{alertname="TracksplitTracksInFallback"}', value: 1}
          - {labels: '{alertname="TracksplitFailoverHeadroomLost"}', value: 1}
          - {labels: '{alertname="TracksplitChannelsRefused"}', value: 1}
          - {labels: '{alertname="TracksplitNoActiveCoordinator"}', value: 1}
          - {labels: '{alertname="TracksplitNodeUnavailable"}', value: 1}
