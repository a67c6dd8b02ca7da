{{- if lt (len (uniq .Values.zones)) 3 }}{{ fail "zones must list at least three values of topology.kubernetes.io/zone" }}{{ end }}
{{- if gt (len .Release.Name) 36 }}{{ fail "the release's name must have at most 36 characters" }}{{ end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  tracksplit.toml: {{ include "tracksplit.config" . | quote }}
