{{/* For each role: its command, and its ports by the flag that opens them. `public` ports are for clients. */}}
{{- define "tracksplit.roles" -}}
coordinator:
  command: [coordinator]
  ports: {admin-listen: 8081, etcd-client-listen: 7401, etcd-peer-listen: 7402}
merger:
  command: [merger]
video:
  command: [processor, --pool=video]
audio:
  command: [processor, --pool=audio]
ingest:
  command: [ingest]
  ports: {client-listen: 7410, rtmps-listen: 1936, srt-listen: 9000, whip-listen: 8082}
  public:
    - {name: client, port: 7410, protocol: TCP}
    - {name: rtmps, port: 1936, protocol: TCP}
    - {name: srt, port: 9000, protocol: UDP}
    - {name: whip, port: 8082, protocol: TCP}
    - {name: whip-media, port: 8082, protocol: UDP}
edge:
  command: [edge]
  ports: {client-listen: 7420, http-listen: 8080}
  public:
    - {name: client, port: 7420, protocol: TCP}
    - {name: https, port: 8080, protocol: TCP}
{{- end }}

{{/* The domain of every pod's own name. */}}
{{- define "tracksplit.domain" -}}
{{ .Release.Name }}.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* Takes [root, role, zone index]. A zone's own name could make the pod's name too long. */}}
{{- define "tracksplit.setName" -}}
{{ (index . 0).Release.Name }}-{{ index . 1 }}-z{{ index . 2 }}
{{- end }}

{{/* Takes [root, role]. */}}
{{- define "tracksplit.labels" -}}
{app.kubernetes.io/instance: {{ (index . 0).Release.Name | quote }}, app.kubernetes.io/component: {{ index . 1 }}}
{{- end }}

{{- define "tracksplit.coordinators" -}}
{{- range $index := until 3 -}}
{{ if $index }},{{ end }}{{ include "tracksplit.setName" (list $ "coordinator" $index) }}-0.{{ include "tracksplit.domain" $ }}:7400
{{- end }}
{{- end }}

{{- define "tracksplit.config" -}}
{{- $config := deepCopy .Values.config }}
{{- if .Values.clientCertificateSecret }}
{{- $files := dict "client_certificate" "/etc/tracksplit/client/tls.crt" "client_key" "/etc/tracksplit/client/tls.key" }}
{{- $config = merge $config (dict "security" $files) }}
{{- end }}
{{- /* Helm reads every number as a float, and many keys must be integers. */ -}}
{{ regexReplaceAll "(?m)^(\\s*[\\w-]+ = -?\\d+)\\.0$" (toToml $config) "${1}" }}
{{- end }}
