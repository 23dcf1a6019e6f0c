{{- include "fanout.fillEmptyKeys" . -}}
{{- /*
Stores that share shards, directly or through others, form a group, and one store of each group may be away.
A group is usually three stores, so a whole zone may go at once, and a store that is down holds up only its own peers.
A store that has no shards in the topology may still be handing some over to any other, so then all are one group.
*/}}
{{- $topology := fromYaml .Values.topology }}
{{- $groupOf := dict }}
{{- $groups := dict }}
{{- range $topology.nodes }}{{ if eq .role "store" }}{{ $_ := set $groupOf .name .name }}{{ $_ := set $groups .name (list .name) }}{{ end }}{{ end }}
{{- $sharing := $topology.shards | default list }}
{{- $holders := dict }}
{{- range $sharing }}{{ range . }}{{ $_ := set $holders . true }}{{ end }}{{ end }}
{{- if ne (len $holders) (len $groupOf) }}{{ $sharing = list (keys $groupOf | sortAlpha) }}{{ end }}
{{- range $sharing }}
  {{- $kept := get $groupOf (first .) }}
  {{- range rest . }}
    {{- $other := get $groupOf . }}
    {{- if ne $other $kept }}
      {{- range get $groups $other }}{{ $_ := set $groupOf . $kept }}{{ end }}
      {{- $_ := set $groups $kept (concat (get $groups $kept) (get $groups $other)) }}
      {{- $_ := unset $groups $other }}
    {{- end }}
  {{- end }}
{{- end }}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-query
spec:
  # With a set in each zone, that is as many as the largest has.
  {{- $most := 1 }}
  {{- range include "fanout.sets" . | fromYaml }}{{ if and (eq .role "query") .zone }}{{ $most = max $most .replicas }}{{ end }}{{ end }}
  maxUnavailable: {{ $most }}
  selector:
    matchLabels:
      {{- include "fanout.selector" . | nindent 6 }}
      app.kubernetes.io/component: query
{{- range $groups }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ sortAlpha . | first }}
spec:
  minAvailable: {{ sub (len .) 1 }} # maxUnavailable would count the pods of the whole StatefulSets.
  selector:
    matchExpressions:
      - {key: statefulset.kubernetes.io/pod-name, operator: In, values: {{ sortAlpha . | toJson }}}
{{- end }}
