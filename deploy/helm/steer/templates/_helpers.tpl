{{/* Each template takes a dict with root, the name of a workload within the release, and its role. */}}

{{- define "steer.name" -}}
{{ .root.Release.Name }}-{{ .name }}
{{- end }}

{{- define "steer.labels" -}}
app.kubernetes.io/name: steer
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .name | quote }}
{{- end }}

{{- define "steer.metadata" -}}
name: {{ include "steer.name" . }}{{ .suffix }}
labels: {{- include "steer.labels" . | nindent 2 }}
{{- end }}

{{/* steer.statefulRoles takes the root, and returns the values of each role that is a StatefulSet. */}}
{{- define "steer.statefulRoles" -}}
{{- $agents := merge (dict "replicas" (len .Values.popAgent.nodes)) .Values.popAgent }}
{{- toYaml (dict "ledger" .Values.ledger "controller" .Values.controller "aggregator" .Values.aggregator "pop-agent" $agents) }}
{{- end }}

{{- define "steer.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "steer.metadata" . | nindent 2 }}
spec:
  maxUnavailable: {{ .maxUnavailable }}
  selector:
    matchLabels: {{- include "steer.labels" . | nindent 6 }}
{{- end }}

{{/* steer.pod is the part of a pod's specification that all roles share. It also takes the nodes whose certificates to mount. */}}
{{- define "steer.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson .root.Values.imagePullSecrets }}
securityContext: {runAsNonRoot: true, runAsUser: 65532, runAsGroup: 65532, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
topologySpreadConstraints:
  {{- range list .root.Values.zoneLabel "kubernetes.io/hostname" }}
  - topologyKey: {{ . }}
    maxSkew: 1
    # The pods of a lost zone must be able to start in the others, unless their volumes bind them to it.
    whenUnsatisfiable: {{ ternary "DoNotSchedule" "ScheduleAnyway" (and (eq . $.root.Values.zoneLabel) (hasKey $.values "storage")) }}
    labelSelector:
      matchLabels: {{- include "steer.labels" $ | nindent 8 }}
  {{- end }}
volumes:
  - {name: deployment, configMap: {name: {{ .root.Release.Name }}-deployment}}
  - name: secrets
    secret:
      secretName: {{ .root.Values.secretName }}
      defaultMode: 0440
      items:
        {{- $paths := list "trusted.pem" }}
        {{- range list "admin" "read-only" "node-api" "pop" "log-stream" "backend" }}
        {{- $paths = append $paths (print "accepted/" .) }}
        {{- end }}
        {{- range .root.Values.deployment.providers }}
        {{- $paths = append $paths (print "accepted/provider-" (.name | replace "%" "%25" | replace "." "%2E")) }}
        {{- end }}
        {{- range .nodes }}
        {{- $paths = append $paths (print "nodes/" . ".pem") }}
        {{- end }}
        {{- if has .role (list "edge" "pop-agent") }}
        {{- $paths = concat $paths (list "keys/playback" "keys/directive") }}
        {{- else if eq .role "ledger" }}
        {{- $paths = append $paths "tokens/node-api" }}
        {{- end }}
        {{- range $paths }}
        {{- $key := . | replace "/" "." | replace "%" "_" }}
        - {key: {{ ternary $key (sha256sum .) (regexMatch "^[-._a-zA-Z0-9]+$" $key) | quote }}, path: {{ quote . }}}
        {{- end }}
{{- end }}

{{/* steer.container ends within the list volumeMounts. */}}
{{- define "steer.container" -}}
image: {{ .root.Values.image | quote }}
securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
resources: {{ toJson .values.resources }}
env:
  - {name: STEER_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
  - {name: STEER_DEPLOYMENT, value: /etc/steer/file/deployment.yaml}
  - {name: STEER_SECRETS, value: /etc/steer/secrets}
  - {name: STEER_DATA, value: /var/lib/steer/data}
volumeMounts:
  - {name: deployment, mountPath: /etc/steer/file, readOnly: true}
  - {name: secrets, mountPath: /etc/steer/secrets, readOnly: true}
{{- end }}

{{- define "steer.probes" -}}
readinessProbe: {httpGet: {scheme: HTTPS, port: admin, path: /readyz}, periodSeconds: 1, timeoutSeconds: 2, failureThreshold: 2}
livenessProbe: {httpGet: {scheme: HTTPS, port: admin, path: /healthz}, timeoutSeconds: 5, failureThreshold: 6}
# A replica listens only once it has read its logs.
startupProbe: {httpGet: {scheme: HTTPS, port: admin, path: /healthz}, periodSeconds: 1, timeoutSeconds: 5, failureThreshold: 600}
{{- end }}
