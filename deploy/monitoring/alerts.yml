# Prometheus rules for the nodes' --metrics-listen ports, scraped as job "tracksplit".
# The label `promise` is the number in docs/guarantees.md that the alert protects.
groups:
  - name: tracksplit
    # With the server's default of 1m, a condition could last for two minutes without an alert.
    interval: 5s
    rules:
      # Skew cannot grow, because pairing uses source timestamps; a track that lags holds its outputs back instead.
      - alert: TracksplitWatermarkLagging
        expr: tracksplit_max_watermark_lag_seconds > 2
        for: 30s
        labels: {severity: critical, promise: "1"}
        annotations:
          summary: "A track on {{ $labels.node }} is more than 2 s behind its source."
      - alert: TracksplitStaleResultsPersist
        expr: rate(tracksplit_fenced_results_total[2m]) > 0
        for: 10m
        labels: {severity: warning, promise: "2"}
        annotations:
          summary: "{{ $labels.node }} keeps rejecting stale results; a processor is stalling repeatedly."
      - alert: TracksplitChannelsUnderReplicated
        expr: tracksplit_under_replicated_channels > 0
        for: 2m
        labels: {severity: critical, promise: "3"}
        annotations:
          summary: "Channels have lost a replica; restart the merger or add one."
      - alert: TracksplitReplicasRecovering
        expr: tracksplit_recovering_replicas > 0
        for: 2m
        labels: {severity: critical, promise: "3"}
        annotations:
          summary: "Channels on {{ $labels.node }} lack a complete replica; restart the missing merger or add one."
      - alert: TracksplitTracksInFallback
        expr: tracksplit_fallback_tracks > 0
        for: 15s
        labels: {severity: critical, promise: "4"}
        annotations:
          summary: "Tracks led by {{ $labels.node }} are unprocessed; run 'tracksplit channel inspect'."
      - alert: TracksplitFailoverHeadroomLost
        expr: >
          tracksplit_video_pool_reserved_cores > tracksplit_video_pool_usable_cores
          or tracksplit_audio_pool_reserved_cores > tracksplit_audio_pool_usable_cores
          or tracksplit_video_pool_reserved_tracks > tracksplit_video_pool_usable_tracks
          or tracksplit_audio_pool_reserved_tracks > tracksplit_audio_pool_usable_tracks
        for: 5m
        labels: {severity: warning, promise: "4"}
        annotations:
          summary: "A processor pool may not absorb another failure; add a node."
      - alert: TracksplitChannelsRefused
        expr: increase(tracksplit_refused_channels_total[5m]) > 0
        labels: {severity: warning, promise: "5"}
        annotations:
          summary: "Admission refuses channels; the publisher's error names the exhausted resource."
      # A suspended channel ends after 10 s, so the alert fires at once and outlasts the suspension.
      - alert: TracksplitChannelsSuspended
        expr: max_over_time(tracksplit_suspended_channels[5m]) > 0
        labels: {severity: critical, promise: "5"}
        annotations:
          summary: "An overloaded node has suspended channels; the events of 'tracksplit status' name it. Add capacity."
      - alert: TracksplitChannelsWithoutQuorum
        expr: tracksplit_no_quorum_channels > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Channels have no output because two of their mergers are unreachable; restart them or add mergers."
      - alert: TracksplitUnitsLost
        expr: increase(tracksplit_lost_ranges_total[15m]) > 0
        labels: {severity: critical, promise: "3"}
        annotations:
          summary: "A takeover found no copy of acknowledged units; the events channel.units_lost name the ranges."
      - alert: TracksplitChannelsWithoutEdge
        expr: tracksplit_no_edge_channels > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "No edge is running, so viewers cannot connect; start one."
      - alert: TracksplitChannelsStalled
        expr: tracksplit_stalled_channels > 0
        for: 10s
        labels: {severity: critical}
        annotations:
          summary: "Channels have input but no output; run 'tracksplit status', then 'tracksplit channel inspect'."
      - alert: TracksplitChannelsWithoutInput
        expr: tracksplit_no_input_channels > 0
        for: 10s
        labels: {severity: warning}
        annotations:
          summary: "Live channels receive nothing; check their encoders and uplinks."
      - alert: TracksplitChannelsFallingBehind
        expr: tracksplit_falling_behind_channels > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Outputs are slower than real time; 'tracksplit channel inspect' names the cause."
      - alert: TracksplitChannelsWithoutPicture
        expr: tracksplit_no_picture_channels > 0
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: "Viewers get a black or frozen picture; 'tracksplit channel inspect' names the cause."
      - alert: TracksplitChannelsWithoutAudio
        expr: tracksplit_no_audio_channels > 0
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: "Publishers have stopped sending their audio."
      - alert: TracksplitChannelsLagging
        expr: tracksplit_lagging_channels > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Channels are over 1 s later than their stages declare."
      # Both flags clear briefly whenever a full disk reclaims a segment.
      - alert: TracksplitDiskCongested
        expr: max_over_time(tracksplit_is_store_congested[15s]) == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.node }} is full or too slow, and takes no entries."
      - alert: TracksplitDiskNearlyFull
        expr: max_over_time(tracksplit_is_store_low_on_space[1m]) == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.node }} is nearly full, which shortens the retention."
      - alert: TracksplitCertificateExpiring
        expr: tracksplit_certificate_expiry_timestamp_seconds - time() < 21 * 86400
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.node }} expires within 21 days; renew it and restart the node."
      - alert: TracksplitWebhookFailing
        expr: increase(tracksplit_webhook_failures_total[2m]) > 0 and tracksplit_webhook_pending_events > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The webhook's receiver accepts no events; the log of {{ $labels.node }} names the cause."
      - alert: TracksplitNoActiveCoordinator
        expr: absent(tracksplit_active_coordinator == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No coordinator is active: live channels continue, but admission and repair have stopped."
      - alert: TracksplitNodeUnavailable
        expr: up{job="tracksplit"} == 0 or tracksplit_is_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is down or not ready."
