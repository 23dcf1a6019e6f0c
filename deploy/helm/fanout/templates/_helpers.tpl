{{/* Helm drops the default of a key that is given with no value. Each template begins with this, which makes such a key an empty one. */}}
{{- define "fanout.fillEmptyKeys" -}}
{{- range $key := list "zones" "rules" "alertmanager" "http" "credentialsSecrets" "serviceAccount" "service" "serviceMonitor" "ingress" "backup" "restore" }}{{ $_ := set $.Values $key (get $.Values $key | default dict) }}{{ end }}
{{- $_ := set .Values.http "tls" (.Values.http.tls | default false) }}
{{- $_ := set .Values.rules "files" (.Values.rules.files | default dict) }}
{{- range $name, $rules := .Values.rules.tenants }}{{ $_ := set $.Values.rules.tenants $name ($rules | default dict) }}{{ end }}
{{- range $role := list .Values.store .Values.query }}
  {{- range $key := list "nodeSelector" "podAnnotations" "podLabels" "affinity" }}{{ $_ := set $role $key (get $role $key | default dict) }}{{ end }}
  {{- range $key := list "extraArgs" "tolerations" "extraEnv" "extraEnvFrom" "extraVolumes" "extraVolumeMounts" }}{{ $_ := set $role $key (get $role $key | default list) }}{{ end }}
{{- end }}
{{- end }}

{{/* The labels that select all of this cluster's nodes. */}}
{{- define "fanout.selector" -}}
app.kubernetes.io/name: fanout
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "fanout.image" -}}
{{- $repository := required "set image.repository to where you pushed Fanout's image" .Values.image.repository -}}
{{- printf "%s:%v" $repository (.Values.image.tag | default .Chart.AppVersion) | quote -}}
{{- end }}

{{/*
The StatefulSets that the topology calls for, by name: one of stores and one of query nodes for each zone.
Query nodes whose names have no zone share one, and may run in any.
A node's name is its pod's, so the topology's names and addresses must be those that the pods will have.
*/}}
{{- define "fanout.sets" -}}
{{- $make := printf "make one with `fanout topology --kubernetes %s`" .Release.Name }}
{{- $topology := required (printf "give the topology with --set-file topology=FILE; %s" $make) .Values.topology | fromYaml }}
{{- if not $topology.nodes }}{{ fail (printf "the topology lists no nodes; %s, and give it with --set-file" $make) }}{{ end }}
{{- $sets := dict }}
{{- $names := dict }}
{{- range $topology.nodes }}
  {{- $name := printf "%s-%s-%s" $.Release.Name .role .zone }}
  {{- $inZone := or (eq .role "store") (hasPrefix (print $name "-") .name) }}
  {{- $name = ternary $name (printf "%s-query" $.Release.Name) $inZone }}
  {{- $set := get $sets $name | default (dict "role" .role "zone" (ternary .zone "" $inZone) "replicas" 0) }}
  {{- $_ := set $sets $name (set $set "replicas" (add1 $set.replicas)) }}
  {{- $_ := set $names .name . }}
{{- end }}
{{- range $name, $set := $sets }}
  {{- range $i := until (int $set.replicas) }}
    {{- $pod := printf "%s-%d" $name $i }}
    {{- $host := printf "%s.%s-nodes" $pod $.Release.Name }}
    {{- $node := get $names $pod | default dict }}
    {{- if ne (printf "%v %v" $node.http $node.rpc) (printf "%s:9090 %s:9190" $host $host) }}
      {{- fail (printf "the topology has no node %s at %s:9090 and :9190; %s" $pod $host $make) }}
    {{- end }}
  {{- end }}
{{- end }}
{{- if ne (len .Values.zones) (len (uniq (values .Values.zones))) }}{{ fail "two of zones have the same value, so one failure could take two replicas" }}{{ end }}
{{- toYaml $sets }}
{{- end }}

{{- define "fanout.podSecurity" -}}
securityContext:
  runAsNonRoot: true
  runAsUser: 65534
  runAsGroup: 65534
  fsGroup: 65534
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with .Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
{{- end }}

{{/* The usual values of a pod that are not set by default. It takes the values of a role. */}}
{{- define "fanout.scheduling" }}
{{- with .priorityClassName }}
priorityClassName: {{ quote . }}
{{- end }}
{{- with .affinity }}
affinity: {{ toJson . }}
{{- end }}
{{- end }}

{{- define "fanout.serviceAccountName" -}}
{{ .Values.serviceAccount.name | default (.Values.serviceAccount.create | default false | ternary .Release.Name "") }}
{{- end }}

{{- define "fanout.containerSecurity" -}}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{/* The ConfigMap of one rule file, whose name may be any text. It takes the release's name and the file's. */}}
{{- define "fanout.rulesMap" -}}
{{ first . }}-rules-{{ last . | sha256sum | trunc 10 }}
{{- end }}

{{/* A user's text as a container's argument, in which Kubernetes would otherwise expand $(NAME). */}}
{{- define "fanout.literal" -}}
{{ toString . | replace "$" "$$" | toJson }}
{{- end }}
