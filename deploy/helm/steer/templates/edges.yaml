{{- range $pool, $entry := .Values.edge.pools }}
{{- $values := merge (pick $entry "minReplicas" "maxReplicas") $.Values.edge }}
{{- $context := dict "root" $ "name" (print "edge-" $pool) "role" "edge" "values" $values "nodes" (list $pool) }}
---
apiVersion: v1
kind: Service
metadata: {{- include "steer.metadata" $context | nindent 2 }}
  annotations: {{ toJson $values.serviceAnnotations }}
spec:
  type: {{ $values.serviceType }}
  {{- if ne $values.serviceType "ClusterIP" }}
  # This keeps the player's address, which selects its cohort.
  externalTrafficPolicy: Local
  {{- end }}
  selector: {{- include "steer.labels" $context | nindent 4 }}
  ports: [{name: public, port: 443, targetPort: public}]
---
# For the --pools of gates and reporters.
apiVersion: v1
kind: Service
metadata: {{- include "steer.metadata" (merge (dict "suffix" "-members") $context) | nindent 2 }}
spec:
  clusterIP: None
  # A full or stopping member is unready, and still has players.
  publishNotReadyAddresses: true
  selector: {{- include "steer.labels" $context | nindent 4 }}
  ports: [{name: public, port: 7301}, {name: admin, port: 7201}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "steer.metadata" $context | nindent 2 }}
spec:
  strategy: {rollingUpdate: {maxUnavailable: 0, maxSurge: 25%}}
  selector:
    matchLabels: {{- include "steer.labels" $context | nindent 6 }}
  template:
    metadata:
      labels: {{- include "steer.labels" $context | nindent 8 }}
    spec:
      terminationGracePeriodSeconds: {{ add $values.shutdownDelaySeconds 30 }}
      {{- include "steer.pod" $context | nindent 6 }}
        {{- with $values.publicCertificateSecret }}
        - {name: public-certificate, secret: {secretName: {{ . }}, defaultMode: 0440}}
        {{- end }}
        {{- range $index, $label := keys $.Values.signingSecrets | sortAlpha }}
        - {name: signing-{{ $index }}, secret: {secretName: {{ get $.Values.signingSecrets $label }}, defaultMode: 0440}}
        {{- end }}
        {{- range $values.extraVolumes }}
        - {{ toJson . }}
        {{- end }}
      containers:
        - name: steer
          args:
            - edge
            - --pool={{ $pool }}
            - --admin-address=$(POD_IP):7201
            - --public-listen=:7301
            - --shutdown-delay={{ $values.shutdownDelaySeconds }}s
            {{- if $values.publicCertificateSecret }}
            - --public-certificate=/etc/steer/public/tls.crt
            - --public-key=/etc/steer/public/tls.key
            {{- end }}
          ports: [{name: public, containerPort: 7301}, {name: admin, containerPort: 7201}]
          {{- include "steer.probes" . | nindent 10 }}
          {{- include "steer.container" $context | nindent 10 }}
            {{- if $values.publicCertificateSecret }}
            - {name: public-certificate, mountPath: /etc/steer/public, readOnly: true}
            {{- end }}
            {{- range $index, $label := keys $.Values.signingSecrets | sortAlpha }}
            - {name: signing-{{ $index }}, mountPath: {{ print "/etc/steer/secrets/signing/" $label | quote }}, readOnly: true}
            {{- end }}
            {{- range $values.extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {{- include "steer.metadata" $context | nindent 2 }}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: {{ include "steer.name" $context }}}
  minReplicas: {{ $values.minReplicas }}
  maxReplicas: {{ $values.maxReplicas }}
  metrics:
    - {type: Resource, resource: {name: cpu, target: {type: Utilization, averageUtilization: {{ $values.targetCPUPercent }}}}}
  behavior:
    # Each player of a stopped edge costs another a handshake, and an audience returns after half time.
    scaleDown: {stabilizationWindowSeconds: 1200, policies: [{type: Percent, value: 10, periodSeconds: 60}]}
---
{{ include "steer.disruptionBudget" (merge (dict "maxUnavailable" "10%") $context) }}
{{- end }}
