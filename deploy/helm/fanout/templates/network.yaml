{{- include "fanout.fillEmptyKeys" . -}}
# The address for Grafana and Prometheus.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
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
