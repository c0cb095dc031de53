{{- if not (and .Values.deployment .Values.popAgent.nodes .Values.edge.pools) }}
{{- fail "set deployment, popAgent.nodes and edge.pools, as example-values.yaml does" }}
{{- end }}
{{- if hasKey .Values.deployment "nodes" }}
{{- fail "deployment.nodes is invalid, because the chart generates the nodes" }}
{{- end }}
{{- range $name, $section := .Values.deployment }}
{{- with regexFind `("\w+":\{[^{}]*)?"(true|false)":|"name":(true|false)|[\[,](true|false)[,\]]` (toJson $section) }}
{{- fail (printf "deployment.%s has a boolean for a name, at %s; Helm reads NO, on, y and the like as booleans, so quote them" $name .) }}
{{- end }}
{{- end }}
{{- $nodes := list }}
{{- range $role, $values := include "steer.statefulRoles" . | fromYaml }}
{{- $service := include "steer.name" (dict "root" $ "name" $role) }}
{{- range $index := until (int $values.replicas) }}
{{- $name := print $service "-" $index }}
{{- $host := print $name "." $service "." $.Release.Namespace ".svc" }}
{{- $node := dict "name" $name "role" $role "address" (print $host ":7101") "admin_address" (print $host ":7201") }}
{{- if eq $role "pop-agent" }}
{{- $node = merge $node (index $values.nodes $index) }}
{{- end }}
{{- $nodes = append $nodes $node }}
{{- end }}
{{- end }}
{{- range $name, $pool := .Values.edge.pools }}
{{- $nodes = append $nodes (merge (dict "name" $name "role" "edge" "pool" true) (omit $pool "minReplicas" "maxReplicas")) }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata: {{- include "steer.metadata" (dict "root" . "name" "deployment") | nindent 2 }}
data:
  deployment.yaml: | {{- merge (dict "nodes" $nodes) .Values.deployment | toYaml | nindent 4 }}
{{- if .Values.dashboard }}
---
apiVersion: v1
kind: ConfigMap
metadata: {{- include "steer.metadata" (dict "root" . "name" "dashboard") | nindent 2 }}
    grafana_dashboard: "1"
data:
  steer.json: | {{- .Files.Get "dashboards/steer.json" | nindent 4 }}
{{- end }}
