{{/* What the Jobs share. These take the chart's context. */}}

{{- define "fanout.status" -}}
image: {{ include "fanout.image" . }}
{{ include "fanout.containerSecurity" . }}
resources: {{ toJson .Values.rollout.resources }}
volumeMounts:
  - {name: topology, mountPath: /etc/fanout}
  {{- if .Values.http.clientSecret }}
  - {name: client, mountPath: /client}
  {{- end }}
args:
  - status
  {{- include "fanout.clientArgs" . | nindent 2 }}
{{- end }}

{{- define "fanout.clientArgs" -}}
- --url={{ .Values.http.tls | ternary "https" "http" }}://{{ .Release.Name }}:9090
{{- if .Values.http.clientSecret }}
- --http.config.file=/client/client.yaml
{{- end }}
{{- end }}

{{- define "fanout.awaitWhole" -}}
{{ include "fanout.status" . }}
  - {{ print "--wait=" (required "set rollout.wait to a duration such as 30m" .Values.rollout.wait) | quote }}
  - --topology-version={{ (fromYaml .Values.topology).version | int }}
{{- end }}

{{- define "fanout.jobPod" -}}
metadata:
  labels: {app.kubernetes.io/name: fanout-rollout, app.kubernetes.io/instance: {{ quote .Release.Name }}}
spec:
  restartPolicy: Never
  enableServiceLinks: false
  {{- include "fanout.podSecurity" . | nindent 2 }}
  {{- with .Values.query.priorityClassName }}
  priorityClassName: {{ quote . }}
  {{- end }}
  nodeSelector: {{ toJson .Values.query.nodeSelector }}
  tolerations: {{ toJson .Values.query.tolerations }}
  volumes:
    - {name: topology, configMap: {name: {{ .Release.Name }}-topology, optional: true}}
  {{- with .Values.http.clientSecret }}
    - {name: client, secret: {secretName: {{ quote . }}, defaultMode: 0440}}
  {{- end }}
{{- end }}
