{{- include "fanout.fillEmptyKeys" . -}}
{{- /*
An earlier topology has no pods for the stores that were added since, and Kubernetes would stop those in all zones at once.
This Job refuses such a change. It runs before anything is applied, so its ConfigMap still has the topology of the running pods.
*/}}
{{- $topology := fromYaml .Values.topology }}
{{- $stores := list }}
{{- range $topology.nodes }}{{ if eq .role "store" }}{{ $stores = append $stores .name }}{{ end }}{{ end }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-guard
  annotations:
    helm.sh/hook: pre-upgrade,pre-rollback
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    {{- include "fanout.jobPod" . | nindent 4 }}
      automountServiceAccountToken: false
      containers:
        - name: check
          {{- include "fanout.status" . | nindent 10 }}
            - --topology-at-most={{ int $topology.version }}
            - {{ print "--keeping-stores=" (join "," $stores) | quote }}
            - --running-topology=/etc/fanout/topology.yaml
