# Required: the image that `make image` builds, in your registry.
image: ""
imagePullSecrets: []

# Required: three or more values of the nodes' label topology.kubernetes.io/zone. Each role has one StatefulSet in
# each. The first three have the coordinators, and must never change.
zones: []
clusterDomain: cluster.local

# With a domain, each ingest and edge gets a Service of its own, and tells clients the name POD.DOMAIN, which must
# resolve to that Service. Without one, only clients inside the cluster can connect.
publicDomain: ""
publicService:
  type: LoadBalancer
  annotations: {}

# A secret of the type kubernetes.io/tls that ingests and edges present to clients, instead of the node's certificate.
clientCertificateSecret: ""

# The tables of tracksplit.toml.
config:
  security:
    require_playback_tokens: false

# `count` and `maxCount` are per zone. With `maxCount`, a HorizontalPodAutoscaler keeps the role at `targetLoad`. That
# needs the nodes' Prometheus metrics in the custom metrics API.
coordinator: {cores: 2, memory: 2Gi, storage: 4Gi, storageClass: "", arguments: [], nodeSelector: {}, tolerations: []}
merger: {count: 2, cores: 1, memory: 4Gi, storage: 50Gi, storageClass: "", arguments: [], nodeSelector: {}, tolerations: []}
ingest: {count: 1, cores: 2, memory: 2Gi, arguments: [], nodeSelector: {}, tolerations: []}
video: {count: 1, maxCount: 0, targetLoad: 0.6, cores: 4, memory: 4Gi, arguments: [], nodeSelector: {}, tolerations: []}
audio: {count: 1, maxCount: 0, targetLoad: 0.6, cores: 2, memory: 4Gi, arguments: [], nodeSelector: {}, tolerations: []}
edge: {count: 1, maxCount: 0, targetLoad: 0.6, cores: 2, memory: 4Gi, arguments: [], nodeSelector: {}, tolerations: []}
