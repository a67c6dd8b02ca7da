#!/usr/bin/env bash
# Checks that a stall of 20 s fires an alert on a server with Prometheus's default evaluation interval.
# promtool ignores a group's own interval, so this script passes it on.
set -euo pipefail
rules=$(realpath "$(dirname "$0")/../../../deploy/monitoring/alerts.yml")
interval=$(sed -n 's/^    interval: //p' "$rules")
promtool test rules /dev/stdin <<END
rule_files: ["$rules"]
evaluation_interval: ${interval:-1m}
tests:
  - interval: 5s
    input_series:
      - {series: tracksplit_stalled_channels, values: 0x12 1x3 0x20}
    promql_expr_test:
      - expr: count(max_over_time(ALERTS{alertname="TracksplitChannelsStalled", alertstate="firing"}[3m]))
        eval_time: 3m
        exp_samples: [{labels: "{}", value: 1}]
END
