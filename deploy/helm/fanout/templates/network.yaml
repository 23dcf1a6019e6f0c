{{- include "fanout.fillEmptyKeys" . -}}
# The address for Grafana and Prometheus.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  annotations: {{ .Values.service.annotations | default dict | toJson }}
spec:
  type: {{ .Values.service.type | default "ClusterIP" | quote }}
  selector:
    {{- include "fanout.selector" . | nindent 4 }}
    app.kubernetes.io/component: query
  ports: [{name: http, port: 9090}]
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels:
    {{- include "fanout.selector" . | nindent 4 }}
spec:
  clusterIP: None
  # A store becomes ready only by talking to its peers.
  publishNotReadyAddresses: true
  selector:
    {{- include "fanout.selector" . | nindent 4 }}
  ports: [{name: http, port: 9090}, {name: rpc, port: 9190}]
{{- if .Values.networkPolicy.enabled }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ .Release.Name }}
spec:
  podSelector:
    matchLabels:
      {{- include "fanout.selector" . | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: rpc}]
      from:
        - podSelector:
            matchLabels:
              {{- include "fanout.selector" . | nindent 14 }}
    - ports: [{port: http}]
      from:
        - podSelector: # the nodes, and the rollout
            matchLabels: {app.kubernetes.io/instance: {{ quote .Release.Name }}}
        {{- range .Values.networkPolicy.clients }}
        - {{ toJson . }}
        {{- end }}
{{- end }}
{{- with .Values.ingress }}
{{- if .enabled }}
---
apiVersion: networking.k8s.io/v1
kind: Ingress
metadata:
  name: {{ $.Release.Name }}
  annotations: {{ .annotations | default dict | toJson }}
spec:
  {{- with .className }}
  ingressClassName: {{ quote . }}
  {{- end }}
  tls: {{ .tls | default list | toJson }}
  rules:
    {{- range required "set ingress.hosts" (.hosts | default nil) }}
    - host: {{ quote . }}
      http:
        paths: [{path: /, pathType: Prefix, backend: {service: {name: {{ $.Release.Name }}, port: {name: http}}}}]
    {{- end }}
{{- end }}
{{- end }}
{{- with .Values.serviceMonitor }}
{{- if .enabled }}
---
apiVersion: monitoring.coreos.com/v1
kind: ServiceMonitor
metadata:
  name: {{ $.Release.Name }}
  labels: {{ .labels | default dict | toJson }}
spec:
  selector: # Only the Service of all nodes has these labels.
    matchLabels:
      {{- include "fanout.selector" $ | nindent 6 }}
  jobLabel: app.kubernetes.io/name # The alerts and the dashboard expect job="fanout".
  endpoints:
    - {{ merge (deepCopy (.endpoint | default dict)) (dict "port" "http" "scheme" ($.Values.http.tls | ternary "https" "http")) | toJson }}
{{- end }}
{{- end }}
