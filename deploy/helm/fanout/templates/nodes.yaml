{{- include "fanout.fillEmptyKeys" . -}}
{{- range $name, $set := include "fanout.sets" . | fromYaml }}
{{- $pod := dict "root" $ "set" $set }}
{{- $own := get $.Values $set.role }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels:
    {{- include "fanout.selector" $ | nindent 4 }}
spec:
  serviceName: {{ $.Release.Name }}-nodes
  replicas: {{ $set.replicas }}
  podManagementPolicy: Parallel
  # Kubernetes would update the three zones at the same time. rollout.yaml takes them in turn.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels:
      {{- include "fanout.selector" $ | nindent 6 }}
      fanout/set: {{ $name }}
  template:
    metadata:
      labels:
        {{- include "fanout.selector" $ | nindent 8 }}
        app.kubernetes.io/component: {{ $set.role }}
        fanout/set: {{ $name }}
        fanout/revision: {{ include "fanout.revision" $pod | quote }}
        {{- range $key, $value := $own.podLabels }}
        {{- if regexMatch "^(fanout/|app.kubernetes.io/(name|instance|component)$)" $key }}{{ fail (printf "podLabels cannot have %s, which is the chart's own" $key) }}{{ end }}
        {{ quote $key }}: {{ toString $value | toJson }}
        {{- end }}
      annotations: {{ toJson $own.podAnnotations }}
    spec:
      {{- include "fanout.pod" $pod | nindent 6 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $own.disk.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote $own.disk.size }}}
{{- end }}
{{- if .Values.serviceAccount.create }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "fanout.serviceAccountName" . | quote }}
  annotations: {{ .Values.serviceAccount.annotations | default dict | toJson }}
{{- end }}
