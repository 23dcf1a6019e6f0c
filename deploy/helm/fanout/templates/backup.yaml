{{- include "fanout.fillEmptyKeys" . -}}
{{- with .Values.backup }}
{{- if .to }}
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ $.Release.Name }}-backup
spec:
  schedule: {{ required "set backup.schedule" .schedule | quote }}
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 2
      template:
        {{- include "fanout.jobPod" $ | nindent 8 }}
          {{- range .extraVolumes }}
            - {{ toJson . }}
          {{- end }}
          automountServiceAccountToken: false
          {{- with include "fanout.serviceAccountName" $ }}
          serviceAccountName: {{ quote . }}
          {{- end }}
          containers:
            - name: backup
              image: {{ include "fanout.image" $ }}
              {{ include "fanout.containerSecurity" $ }}
              resources: {{ .resources | default dict | toJson }}
              env: {{ .extraEnv | default list | toJson }}
              envFrom: {{ .extraEnvFrom | default list | toJson }}
              volumeMounts:
                {{- if $.Values.http.clientSecret }}
                - {name: client, mountPath: /client}
                {{- end }}
                {{- range .extraVolumeMounts }}
                - {{ toJson . }}
                {{- end }}
              args:
                - backup
                {{- include "fanout.clientArgs" $ | nindent 16 }}
                - {{ include "fanout.literal" (print "--to=" .to) }}
                {{- with .keep }}
                - --keep={{ int . }}
                {{- end }}
{{- end }}
{{- end }}
