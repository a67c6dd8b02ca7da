# Prometheus rules for the nodes' --metrics-listen ports, scraped as job "tracksplit".
# The label `promise` is the number in docs/guarantees.md that the alert protects.
groups:
  - name: tracksplit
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
