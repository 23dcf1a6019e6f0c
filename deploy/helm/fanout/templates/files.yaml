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
{{- range $name, $text := .Values.rules.files }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "fanout.rulesMap" (list $.Release.Name $name) }}
data:
  {{ print $name ".yaml" | quote }}: {{ toJson $text }}
{{- end }}
