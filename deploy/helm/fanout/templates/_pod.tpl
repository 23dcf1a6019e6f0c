{{/* These take a dict of `root`, which is the chart's context, and `set`, which is one of fanout.sets. */}}

{{/* A digest of all that a pod is made from. The rollout restarts the pods that have another. */}}
{{- define "fanout.revision" -}}
{{- $own := get .root.Values .set.role -}}
{{ print (include "fanout.pod" .) $own.podAnnotations $own.podLabels | sha256sum | trunc 16 }}
{{- end }}

{{- define "fanout.pod" -}}
{{- $values := .root.Values }}
{{- $own := get $values .set.role }}
{{- $hasBucket := and (eq .set.role "store") $values.objstoreSecret }}
{{- $hasOverrides := and (eq .set.role "query") $values.runtimeConfig }}
{{- $scheme := $values.http.tls | ternary "HTTPS" "HTTP" -}}
automountServiceAccountToken: false
enableServiceLinks: false
terminationGracePeriodSeconds: 120
{{ include "fanout.podSecurity" .root }}
{{- with include "fanout.serviceAccountName" .root }}
serviceAccountName: {{ quote . }}
{{- end }}
{{- include "fanout.scheduling" $own }}
tolerations: {{ toJson $own.tolerations }}
{{- if .set.zone }}
{{- $place := required (printf "set zones.%s to the %s of that zone's machines" .set.zone $values.zoneLabel) (get $values.zones .set.zone) }}
nodeSelector: {{ merge (dict $values.zoneLabel (toString $place)) $own.nodeSelector | toJson }}
{{- else }}
nodeSelector: {{ toJson $own.nodeSelector }}
topologySpreadConstraints:
  - maxSkew: 1
    minDomains: 3
    topologyKey: {{ quote $values.zoneLabel }}
    whenUnsatisfiable: DoNotSchedule
    labelSelector:
      matchLabels:
        {{- include "fanout.selector" .root | nindent 8 }}
        app.kubernetes.io/component: query
{{- end }}
{{- if eq .set.role "store" }}
initContainers:
  - name: found
    {{- include "fanout.container" . | nindent 4 }}
    args:
      {{- with $values.restore.from }}
      - restore
      - {{ include "fanout.literal" (print "--from=" .) }}
      - {{ include "fanout.literal" (print "--backup=" (required "set restore.backup, since all stores need the same" $values.restore.backup)) }}
      - --dir=/data/node
      {{- else }}
      - init
      - --data=/data/node
      {{- end }}
      - --name=$(NAME)
      - --topology=/etc/fanout/topology.yaml
      - --only-if=/etc/fanout/founding
    resources: {{ toJson $own.resources }}
    volumeMounts:
      - {name: data, mountPath: /data}
      - {name: topology, mountPath: /etc/fanout}
      {{- range $own.extraVolumeMounts }}
      - {{ toJson . }}
      {{- end }}
{{- end }}
containers:
  - name: fanout
    {{- include "fanout.container" . | nindent 4 }}
    args:
      - {{ .set.role }}
      - --name=$(NAME)
      - --topology=/etc/fanout/topology.yaml
      - --data=/data/node
      - --listen=:9090
      - --rpc-listen=:9190
      - --credentials=/credentials.pem
      {{- if $values.http.serverSecret }}
      - --web.config.file=/web/web.yaml
      {{- end }}
      {{- if $hasBucket }}
      - --objstore.config-file=/objstore/objstore.yml
      {{- end }}
      {{- if $hasOverrides }}
      - --runtime-config.file=/overrides/runtime.yaml
      {{- end }}
      {{- if eq .set.role "query" }}
      {{- include "fanout.queryArgs" .root | nindent 6 }}
      {{- end }}
      {{- range $own.extraArgs }}
      - {{ include "fanout.literal" . }}
      {{- end }}
    ports: [{name: http, containerPort: 9090}, {name: rpc, containerPort: 9190}]
    readinessProbe:
      httpGet: {path: /-/ready, port: http, scheme: {{ $scheme }}}
      periodSeconds: 2
      timeoutSeconds: 5
    livenessProbe:
      httpGet: {path: /-/healthy, port: http, scheme: {{ $scheme }}}
      timeoutSeconds: 10
      failureThreshold: 6
    {{- if eq .set.role "query" }}
    # SIGTERM closes the port at once, so the Service must drop the pod first.
    lifecycle:
      preStop:
        sleep: {seconds: 5}
    {{- end }}
    resources: {{ toJson $own.resources }}
    volumeMounts:
      - {name: data, mountPath: /data}
      - {name: tmp, mountPath: /tmp}
      - {name: topology, mountPath: /etc/fanout}
      # Only its own file, so that it cannot pass for another node.
      - {name: credentials, mountPath: /credentials.pem, subPathExpr: $(NAME).pem, readOnly: true}
      {{- if $values.http.serverSecret }}
      - {name: web, mountPath: /web}
      {{- end }}
      {{- if $hasBucket }}
      - {name: objstore, mountPath: /objstore}
      {{- end }}
      {{- if $hasOverrides }}
      - {name: overrides, mountPath: /overrides}
      {{- end }}
      {{- if eq .set.role "query" }}
      - {name: rules, mountPath: /rules}
      {{- range $tenant, $_ := .root.Values.rules.tenants }}
      - {name: {{ include "fanout.rulesMap" (list "tenant" $tenant) }}, mountPath: {{ print "/tenants/" $tenant | quote }}}
      {{- end }}
      {{- end }}
      {{- range $own.extraVolumeMounts }}
      - {{ toJson . }}
      {{- end }}
volumes:
  {{- range $own.extraVolumes }}
  - {{ toJson . }}
  {{- end }}
  - {name: tmp, emptyDir: {}}
  - {name: topology, configMap: {name: {{ .root.Release.Name }}-topology}}
  - {name: credentials, secret: {secretName: {{ get $values.credentialsSecrets .set.zone | default $values.credentialsSecret | quote }}, defaultMode: 0440}}
  {{- if $hasBucket }}
  - {name: objstore, secret: {secretName: {{ quote $values.objstoreSecret }}, defaultMode: 0440}}
  {{- end }}
  {{- if $hasOverrides }}
  - {name: overrides, configMap: {name: {{ .root.Release.Name }}-overrides}}
  {{- end }}
  {{- with $values.http.serverSecret }}
  - {name: web, secret: {secretName: {{ quote . }}, defaultMode: 0440}}
  {{- end }}
  {{- if eq .set.role "query" }}
  - name: rules
    projected:
      sources:
        {{- include "fanout.ruleSources" (list .root.Release.Name "" $values.rules) | indent 8 }}
  {{- range $tenant, $rules := $values.rules.tenants }}
  - name: {{ include "fanout.rulesMap" (list "tenant" $tenant) }}
    projected:
      sources:
        {{- include "fanout.ruleSources" (list $.root.Release.Name (print $tenant "/") $rules) | indent 8 }}
  {{- end }}
  {{- end }}
{{- end }}

{{/* The ConfigMaps of one folder of rules. It takes the release's name, a prefix for the files' names, and the files and configMaps. */}}
{{- define "fanout.ruleSources" }}
{{- range $name, $_ := (last .).files }}
- configMap: {name: {{ include "fanout.rulesMap" (list (first $) (print (index $ 1) $name)) }}}
{{- end }}
{{- range (last .).configMaps }}
- configMap: {name: {{ quote . }}}
{{- end }}
{{- end }}

{{- define "fanout.container" -}}
image: {{ include "fanout.image" .root }}
{{ include "fanout.containerSecurity" .root }}
env:
  - {name: NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  {{- if eq .set.role "query" }}
  {{- range $i, $key := .root.Values.alertmanager.urlSecrets }}
  - {name: ALERTMANAGER_{{ $i }}, valueFrom: {secretKeyRef: {{ toJson $key }}}}
  {{- end }}
  {{- end }}
  {{- range (get .root.Values .set.role).extraEnv }}
  - {{ toJson . }}
  {{- end }}
{{- with (get .root.Values .set.role).extraEnvFrom }}
envFrom: {{ toJson . }}
{{- end }}
{{- end }}

{{/* This takes the chart's context. */}}
{{- define "fanout.queryArgs" -}}
{{- $hasTenants := has "--tenants" .Values.query.extraArgs }}
{{- if and $hasTenants (or .Values.rules.files .Values.rules.configMaps) }}
  {{- fail "with --tenants, each rule file needs a tenant: move rules.files and rules.configMaps under rules.tenants.NAME" }}
{{- else if and .Values.rules.tenants (not $hasTenants) }}
  {{- fail "rules.tenants needs --tenants in query.extraArgs" }}
{{- end -}}
- --rule-files={{ ternary "/tenants/*" "/rules" $hasTenants }}/*.y*ml
- --admin-listen=:9091
{{- $hasAdmins := false }}
{{- range .Values.query.extraArgs }}{{ if regexMatch "^--admins(=|$)" . }}{{ $hasAdmins = true }}{{ end }}{{ end }}
{{- if kindIs "bool" .Values.query.enableSettings | ternary .Values.query.enableSettings $hasAdmins }}
- --enable-settings
{{- end }}
{{- if .Values.query.enableBackfill }}
- --enable-backfill
{{- end }}
{{- with .Values.externalURL }}
- {{ include "fanout.literal" (print "--web.external-url=" .) }}
{{- end }}
{{- range .Values.alertmanager.urls }}
- {{ include "fanout.literal" (print "--alertmanager-url=" .) }}
{{- end }}
{{- range $i, $_ := .Values.alertmanager.urlSecrets }}
- --alertmanager-url=$(ALERTMANAGER_{{ $i }})
{{- end }}
{{- end }}
