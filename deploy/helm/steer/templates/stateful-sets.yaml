{{- range $role, $values := include "steer.statefulRoles" . | fromYaml }}
{{- $context := dict "root" $ "name" $role "role" $role "values" $values }}
{{- $name := include "steer.name" $context }}
{{- $nodes := list }}
{{- range until (int $values.replicas) }}
{{- $nodes = append $nodes (print $name "-" .) }}
{{- end }}
---
apiVersion: v1
kind: Service
metadata: {{- include "steer.metadata" $context | nindent 2 }}
spec:
  clusterIP: None
  # A node becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: {{- include "steer.labels" $context | nindent 4 }}
  ports: [{name: node, port: 7101}, {name: admin, port: 7201}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {{- include "steer.metadata" $context | nindent 2 }}
spec:
  serviceName: {{ $name }}
  replicas: {{ $values.replicas }}
  # The first election needs all replicas. An update still replaces one pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "steer.labels" $context | nindent 6 }}
  template:
    metadata:
      labels: {{- include "steer.labels" $context | nindent 8 }}
    spec:
      {{- include "steer.pod" (merge (dict "nodes" $nodes) $context) | nindent 6 }}
        {{- if not $values.storage }}
        - {name: data, emptyDir: {}}
        {{- end }}
      {{- if and $.Values.bootstrapUntil (has $role (list "ledger" "controller")) }}
      initContainers:
        - name: bootstrap
          args: [bootstrap, {{ print "--until=" $.Values.bootstrapUntil | quote }}]
          {{- include "steer.container" $context | nindent 10 }}
            - {name: data, mountPath: /var/lib/steer}
      {{- end }}
      containers:
        - name: steer
          args: [{{ $role }}{{ if eq $role "pop-agent" }}, "--public-listen=:7301"{{ end }}]
          ports: [{name: node, containerPort: 7101}, {name: admin, containerPort: 7201}]
          {{- include "steer.probes" . | nindent 10 }}
          {{- include "steer.container" $context | nindent 10 }}
            - {name: data, mountPath: /var/lib/steer}
  {{- if $values.storage }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ $values.storage }}}}
        {{- with $.Values.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
  {{- end }}
---
{{ include "steer.disruptionBudget" (merge (dict "maxUnavailable" 1) $context) }}
{{- if eq $role "pop-agent" }}
{{- range $index, $node := $nodes }}
---
apiVersion: v1
kind: Service
metadata: {{- include "steer.metadata" (merge (dict "suffix" (print "-" $index)) $context) | nindent 2 }}
spec:
  type: {{ $values.serviceType }}
  # A pop-agent becomes ready only after its PoPs have reported.
  publishNotReadyAddresses: true
  selector: {statefulset.kubernetes.io/pod-name: {{ $node }}}
  ports: [{name: public, port: 443, targetPort: 7301}]
{{- end }}
{{- end }}
{{- end }}
