{{- range $role, $shape := include "tracksplit.roles" . | fromYaml }}
{{- $values := index $.Values $role }}
{{- $labels := include "tracksplit.labels" (list $ $role) | fromYaml }}
{{- $hasClientCertificate := and $shape.public $.Values.clientCertificateSecret }}
{{- range $zoneIndex, $zone := eq $role "coordinator" | ternary (slice $.Values.zones 0 (min 3 (len $.Values.zones) | int)) $.Values.zones }}
{{- $podLabels := merge (dict "tracksplit/zone" (toString $zoneIndex)) $labels }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ include "tracksplit.setName" (list $ $role $zoneIndex) }}
  labels: {{ toJson $podLabels }}
spec:
  serviceName: {{ $.Release.Name }}
  {{- if not $values.maxCount }}
  replicas: {{ eq $role "coordinator" | ternary 1 $values.count }}
  {{- end }}
  podManagementPolicy: Parallel
  # The sets of all zones would restart at once. An eviction obeys the disruption budget instead.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{ toJson $podLabels }}
  template:
    metadata:
      labels: {{ toJson $podLabels }}
      annotations: {prometheus.io/scrape: "true", prometheus.io/scheme: https, prometheus.io/port: "7409"}
    spec:
      nodeSelector: {{ merge (dict "topology.kubernetes.io/zone" (toString $zone)) $values.nodeSelector | toJson }}
      tolerations: {{ toJson $values.tolerations }}
      topologySpreadConstraints:
        - {maxSkew: 1, topologyKey: kubernetes.io/hostname, whenUnsatisfiable: ScheduleAnyway, labelSelector: {matchLabels: {{ toJson $podLabels }}}}
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      automountServiceAccountToken: false
      # Service links would set variables such as TRACKSPLIT_EDGE_PORT.
      enableServiceLinks: false
      # SIGTERM starts a drain, which ends when the node's work has moved.
      terminationGracePeriodSeconds: 600
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: node
          image: {{ required "image must name the image that `make image` builds" $.Values.image | quote }}
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          args:
            {{- range $shape.command }}
            - {{ . }}
            {{- end }}
            - --name=$(POD_NAME)
            - {{ printf "--zone=%v" $zone | quote }}
            - --advertise-host=$(POD_NAME).{{ include "tracksplit.domain" $ }}
            - --coordinators={{ include "tracksplit.coordinators" $ }}
            - --data-directory=/var/lib/tracksplit/node
            - --config=/etc/tracksplit/config/tracksplit.toml
            - --credentials=/etc/tracksplit/credentials
            - --log-format=json
            - --listen=0.0.0.0:7400
            - --metrics-listen=0.0.0.0:7409
            {{- range $flag, $port := $shape.ports }}
            - --{{ $flag }}=0.0.0.0:{{ $port }}
            {{- end }}
            {{- if has $role (list "video" "audio") }}
            - --cores={{ $values.cores }}
            {{- end }}
            {{- if eq $role "ingest" }}
            - --conversion-cores={{ mulf 0.75 $values.cores }}
            {{- end }}
            {{- if and $shape.public $.Values.publicDomain }}
            - --public-host=$(POD_NAME).{{ $.Values.publicDomain }}
            {{- end }}
            {{- range $values.arguments }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: metrics, containerPort: 7409}
          # No CPU limit: throttling would pause the node for most of each period.
          resources:
            requests: {cpu: {{ quote $values.cores }}, memory: {{ $values.memory }}}
            limits: {memory: {{ $values.memory }}}
          startupProbe:
            httpGet: {path: /healthz, port: metrics, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 300
          livenessProbe:
            httpGet: {path: /healthz, port: metrics, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tracksplit}
            - {name: temporary, mountPath: /tmp}
            - {name: config, mountPath: /etc/tracksplit/config, readOnly: true}
            - {name: credentials, mountPath: /etc/tracksplit/credentials, readOnly: true}
            {{- if $hasClientCertificate }}
            - {name: client, mountPath: /etc/tracksplit/client, readOnly: true}
            {{- end }}
      volumes:
        - {name: temporary, emptyDir: {}}
        - {name: config, configMap: {name: {{ $.Release.Name }}}}
        - {name: credentials, secret: {secretName: {{ $.Release.Name }}-{{ $role }}, defaultMode: 0440}}
        {{- if $hasClientCertificate }}
        - {name: client, secret: {secretName: {{ $.Values.clientCertificateSecret }}, defaultMode: 0440}}
        {{- end }}
        {{- if not $values.storage }}
        - {name: data, emptyDir: {}}
        {{- end }}
  {{- if $values.storage }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClass }}
        storageClassName: {{ . }}
        {{- end }}
        resources: {requests: {storage: {{ $values.storage }}}}
  {{- end }}
{{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {{ toJson $labels }}
{{- end }}
