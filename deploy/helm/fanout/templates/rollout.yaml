{{- /*
After an upgrade, this Job restarts the outdated pods: the first zone's stores, then the query nodes one by one, then each other zone.
Each step is an init container, so they run in order, and it waits for a whole cluster before and after each.
It may be run again after any failure, since it leaves current pods alone.
*/}}
{{- define "fanout.status" -}}
image: {{ include "fanout.image" . }}
{{ include "fanout.containerSecurity" . }}
resources: {{ toJson .Values.rollout.resources }}
{{- if .Values.http.clientSecret }}
volumeMounts: [{name: client, mountPath: /client}]
{{- end }}
args:
  - status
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
  nodeSelector: {{ toJson .Values.query.nodeSelector }}
  tolerations: {{ toJson .Values.query.tolerations }}
  {{- with .Values.http.clientSecret }}
  volumes: [{name: client, secret: {secretName: {{ quote . }}, defaultMode: 0440}}]
  {{- end }}
{{- end }}

{{- if .Values.rollout.enabled }}
{{- $name := print .Release.Name "-rollout" }}
{{- $zones := list }}
{{- $queries := list }}
{{- range $setName, $set := include "fanout.sets" . | fromYaml }}
  {{- $outdated := printf "fanout/set=%s,fanout/revision!=%s" $setName (include "fanout.revision" (dict "root" $ "set" $set)) }}
  {{- if eq $set.role "store" }}
    {{- $zones = append $zones $outdated }}
  {{- else }}
    {{- range until (int $set.replicas) }}
      {{- $queries = append $queries (printf "%s,statefulset.kubernetes.io/pod-name=%s-%d" $outdated $setName .) }}
    {{- end }}
  {{- end }}
{{- end }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $name }}
  annotations:
    helm.sh/hook: post-upgrade,post-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    {{- include "fanout.jobPod" . | nindent 4 }}
      serviceAccountName: {{ $name }}
      initContainers:
        {{- range $step, $pods := concat (list (first $zones)) $queries (rest $zones) }}
        - name: await-{{ $step }}
          {{- include "fanout.awaitWhole" $ | nindent 10 }}
        - name: restart-{{ $step }}
          image: {{ quote $.Values.rollout.kubectlImage }}
          {{- include "fanout.containerSecurity" $ | nindent 10 }}
          resources: {{ toJson $.Values.rollout.resources }}
          command: [kubectl]
          args: [delete, pods, --wait, --selector, {{ quote $pods }}]
        {{- end }}
      containers:
        - name: await-end
          {{- include "fanout.awaitWhole" . | nindent 10 }}
---
# An earlier revision has no pods for the stores that were added since.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-guard
  annotations:
    helm.sh/hook: pre-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    {{- include "fanout.jobPod" . | nindent 4 }}
      automountServiceAccountToken: false
      containers:
        - name: check
          {{- include "fanout.status" . | nindent 10 }}
            - --topology-at-most={{ (fromYaml .Values.topology).version | int }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [get, list, watch]}
  - apiGroups: [""]
    resources: [pods]
    verbs: [delete]
    resourceNames:
      {{- range (fromYaml .Values.topology).nodes }}
      - {{ quote .name }}
      {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects: [{kind: ServiceAccount, name: {{ $name }}, namespace: {{ quote .Release.Namespace }}}]
{{- end }}
