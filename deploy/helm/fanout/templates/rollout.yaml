{{- include "fanout.fillEmptyKeys" . -}}
{{- /*
After an upgrade, this Job restarts the outdated pods: the first zone's stores, then the query nodes one by one, then each other zone.
Each step is an init container, so they run in order, and it waits for a whole cluster before and after each.
It may be run again after any failure, since it leaves current pods alone.
*/}}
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
            {{- if le $step (len $queries) }}{{/* Some query node is not yet restarted, so it may have the other http.tls. */}}
            - --either-scheme
            {{- end }}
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
