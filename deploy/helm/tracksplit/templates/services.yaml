# A node is ready only after it has reached the others, so their names must resolve before that.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/instance: {{ quote .Release.Name }}}
  ports: [{name: peer, port: 7400}]
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-admin
spec:
  selector: {{ include "tracksplit.labels" (list $ "coordinator") }}
  ports: [{name: https, port: 8081}]
{{- range $role, $shape := include "tracksplit.roles" . | fromYaml }}
{{- if $shape.public }}
{{- $values := index $.Values $role }}
{{- $selectors := dict (printf "%s-%s" $.Release.Name $role) (include "tracksplit.labels" (list $ $role) | fromYaml) }}
{{- /* Nodes redirect clients to each other, so a shared address is not enough. */}}
{{- if $.Values.publicDomain }}
{{- range $zoneIndex, $zone := $.Values.zones }}
{{- range $ordinal := until (max $values.count (default 0 $values.maxCount) | int) }}
{{- $pod := printf "%s-%d" (include "tracksplit.setName" (list $ $role $zoneIndex)) $ordinal }}
{{- $_ := set $selectors $pod (dict "statefulset.kubernetes.io/pod-name" $pod) }}
{{- end }}
{{- end }}
{{- end }}
{{- range $name, $selector := $selectors }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  {{- if $.Values.publicDomain }}
  annotations: {{ merge (dict "external-dns.alpha.kubernetes.io/hostname" (printf "%s.%s" $name $.Values.publicDomain)) $.Values.publicService.annotations | toJson }}
  {{- end }}
spec:
  {{- if $.Values.publicDomain }}
  type: {{ $.Values.publicService.type }}
  {{- end }}
  # An HLS player needs the edge that has listed its files, and WHIP the ingest that has answered.
  sessionAffinity: ClientIP
  selector: {{ toJson $selector }}
  ports: {{ toJson $shape.public }}
{{- end }}
{{- end }}
{{- end }}
