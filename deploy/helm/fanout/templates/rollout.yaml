{{- /*
After an upgrade, this Job restarts the outdated pods: the first zone's stores, then the query nodes one by one, then each other zone.
Each step is an init container, so they run in order, and it waits for a whole cluster before and after each.
It may be run again after any failure, since it leaves current pods alone.
*/}}
{{- define "fanout.awaitWhole" -}}
image: {{ include "fanout.image" . }}
{{ include "fanout.containerSecurity" . }}
resources: {{ toJson .Values.rollout.resources }}
args:
  - status
  - --url={{ .Values.http.tls | ternary "https" "http" }}://{{ .Release.Name }}:9090
  - {{ print "--wait=" (required "set rollout.wait to a duration such as 30m" .Values.rollout.wait) | quote }}
  - --topology-version={{ (fromYaml .Values.topology).version | int }}
  {{- if .Values.http.clientSecret }}
  - --http.config.file=/client/client.yaml
volumeMounts: [{name: client, mountPath: /client}]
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
    metadata:
      labels: {app.kubernetes.io/name: fanout-rollout, app.kubernetes.io/instance: {{ quote .Release.Name }}}
    spec:
      restartPolicy: Never
      serviceAccountName: {{ $name }}
      enableServiceLinks: false
      {{- include "fanout.podSecurity" . | nindent 6 }}
      nodeSelector: {{ toJson .Values.query.nodeSelector }}
      tolerations: {{ toJson .Values.query.tolerations }}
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
      {{- with .Values.http.clientSecret }}
      volumes: [{name: client, secret: {secretName: {{ quote . }}, defaultMode: 0440}}]
      {{- end }}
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
