{{- range $role := list "video" "audio" "edge" }}
{{- $values := index $.Values $role }}
{{- if $values.maxCount }}
{{- range $zoneIndex, $zone := $.Values.zones }}
{{- $name := include "tracksplit.setName" (list $ $role $zoneIndex) }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: {{ $name }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: StatefulSet, name: {{ $name }}}
  minReplicas: {{ $values.count }}
  maxReplicas: {{ $values.maxCount }}
  metrics:
    - type: Pods
      pods:
        {{- if eq $role "edge" }}
        metric: {name: tracksplit_viewer_load}
        target: {type: AverageValue, averageValue: {{ mulf $values.targetLoad 1000 | int }}m}
        {{- else }}
        metric: {name: tracksplit_reserved_microcores}
        target: {type: AverageValue, averageValue: "{{ mulf $values.targetLoad $values.cores 1000000 | int }}"}
        {{- end }}
  # Scaling down ignores disruption budgets, and a node's work must fit on the others.
  behavior:
    scaleDown:
      stabilizationWindowSeconds: 600
      policies: [{type: Pods, value: 1, periodSeconds: 120}]
{{- end }}
{{- end }}
{{- end }}
