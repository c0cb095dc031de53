# docs/kubernetes.md explains how to install this chart.

# The image that deploy/Dockerfile builds.
image: steer:latest
imagePullSecrets: []

# A ledger or controller whose volume is empty creates a new store until this RFC 3339 time, and afterwards copies its peers'.
# Set it only for the first installation, to a time about 30 minutes ahead.
bootstrapUntil: ""

# The deployment file without its nodes, which the chart adds. See docs/configuration.md.
deployment: {}

# The Secret that print-secret.sh prints.
secretName: steer
# For each directory in secrets/signing/, the name of a Secret with its files.
signingSecrets: {}

storageClassName: ""
# The nodes of each role are spread evenly over the values of this label of the Kubernetes nodes.
zoneLabel: topology.kubernetes.io/zone

ledger:
  replicas: 5
  storage: 20Gi
  resources: {requests: {cpu: 500m, memory: 512Mi}}
controller:
  replicas: 5
  storage: 50Gi
  resources: {requests: {cpu: "1", memory: 1Gi}}
aggregator:
  replicas: 2
  resources: {requests: {cpu: 500m, memory: 512Mi}}
popAgent:
  # One entry for each pop-agent, with its pops, standby_pops and public_address. Each gets a Service of serviceType on port 443.
  nodes: []
  serviceType: LoadBalancer
  storage: 1Gi
  resources: {requests: {cpu: 250m, memory: 256Mi}}

edge:
  # For each pool's name, its regions and public_address. An entry may also replace minReplicas and maxReplicas.
  pools: {}
  minReplicas: 3
  maxReplicas: 30
  targetCPUPercent: 40
  serviceType: LoadBalancer
  serviceAnnotations: {}
  # A Secret of type kubernetes.io/tls with the certificate that players trust.
  publicCertificateSecret: ""
  # Above the time for which the balancer still routes to a pod that is terminating.
  shutdownDelaySeconds: 10
  resources: {requests: {cpu: "2", memory: 2Gi}}
  # For audience.mmdb_files.
  extraVolumes: []
  extraVolumeMounts: []

# Adds a ConfigMap with the Grafana dashboard, with the label that Grafana's sidecar looks for.
dashboard: true
