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
      - {series: tracksplit_no_quorum_channels, values: 0x20 1x20}
      - {series: tracksplit_no_edge_channels, values: 0x20 1x20}
      - {series: tracksplit_stalled_channels, values: 0x20 1x20}
      - {series: tracksplit_suspended_channels, values: 0x35 1 0x5}
      - {series: tracksplit_no_input_channels, values: 0x20 1x20}
      - {series: tracksplit_falling_behind_channels, values: 0x20 1x20}
      - {series: tracksplit_no_picture_channels, values: 0x20 1x20}
      - {series: tracksplit_no_audio_channels, values: 0x20 1x20}
      - {series: tracksplit_lagging_channels, values: 0x20 1x20}
      - {series: tracksplit_is_store_congested, values: 0x20 1x20}
      - {series: tracksplit_is_store_low_on_space, values: 0x20 1x20}
      - {series: tracksplit_certificate_expiry_timestamp_seconds, values: 1815600x41} # 21 days and 20 minutes
      - {series: tracksplit_lost_ranges_total, values: 0x30 1x10}
      - {series: tracksplit_webhook_failures_total, values: 0x20 1+1x20}
      - {series: tracksplit_webhook_pending_events, values: 1x41}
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
          - {labels: '{alertname="TracksplitChannelsWithoutQuorum"}', value: 1}
          - {labels: '{alertname="TracksplitUnitsLost"}', value: 1}
          - {labels: '{alertname="TracksplitChannelsWithoutEdge"}', value: 1}
          - {labels: '{alertname="TracksplitChannelsStalled"}', value: 1}
          - {labels: '{alertname="TracksplitChannelsSuspended"}', value: 1}
          - {labels: '{alertname="TracksplitChannelsWithoutInput"}', value: 1}
          - {labels: '{alertname="TracksplitChannelsFallingBehind"}', value: 1}
          - {labels: '{alertname="TracksplitChannelsWithoutPicture"}', value: 1}
          - {labels: '{alertname="TracksplitChannelsWithoutAudio"}', value: 1}
          - {labels: '{alertname="TracksplitChannelsLagging"}', value: 1}
          - {labels: '{alertname="TracksplitDiskCongested"}', value: 1}
          - {labels: '{alertname="TracksplitDiskNearlyFull"}', value: 1}
          - {labels: '{alertname="TracksplitCertificateExpiring"}', value: 1}
          - {labels: '{alertname="TracksplitWebhookFailing"}', value: 1}
