{{- include "fanout.fillEmptyKeys" . -}}
# Running nodes follow these files as they change.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-topology
data:
  topology.yaml: {{ toJson .Values.topology }}
  {{- if .Values.founding }}
  founding: ""
  {{- end }}
{{- with .Values.runtimeConfig }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $.Release.Name }}-overrides
data:
  runtime.yaml: {{ toYaml . | toJson }}
{{- end }}
{{- $files := deepCopy .Values.rules.files }}
{{- range $tenant, $rules := .Values.rules.tenants }}
  {{- range $name, $text := $rules.files }}{{ $_ := set $files (print $tenant "/" $name) $text }}{{ end }}
{{- end }}
{{- range $name, $text := $files }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "fanout.rulesMap" (list $.Release.Name $name) }}
data:
  {{ print (base $name) ".yaml" | quote }}: {{ toJson $text }}
{{- end }}
