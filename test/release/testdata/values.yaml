# Every optional value of the chart.
founding: true
image: {pullSecrets: [pull]}
store:
  disk: {size: 1Ti, storageClass: local}
  extraArgs: [--catch-up-rate=64MiB]
  nodeSelector: {disk: local}
  tolerations: [{key: stores, operator: Exists}]
  podAnnotations: {prometheus.io/scrape: "true"}
  podLabels: {team: 7}
  priorityClassName: high
  affinity: {podAntiAffinity: {preferredDuringSchedulingIgnoredDuringExecution: [{weight: 1, podAffinityTerm: {topologyKey: kubernetes.io/hostname}}]}}
  extraEnv: [{name: AWS_REGION, value: eu-west-1}]
  extraEnvFrom: [{secretRef: {name: aws}}]
  extraVolumes: [{name: extra, emptyDir: {}}]
  extraVolumeMounts: [{name: extra, mountPath: /extra}]
query:
  enableBackfill: true
  priorityClassName: high
  extraArgs: ['--web.cors.origin=^(a: "b" #$(NAME))$']
rules:
  files: {Team_A: "groups: []"}
  configMaps: [team-b]
alertmanager:
  urls: ["http://am:9093"]
  urlSecrets: [{name: alertmanager, key: url}]
externalURL: https://metrics.example/
http: {serverSecret: web, tls: true, clientSecret: client}
rollout: {kubectlImage: "kubectl:1"}
serviceAccount: {create: true, annotations: {eks.amazonaws.com/role-arn: role}}
service: {type: NodePort, annotations: {a: b}}
ingress: {enabled: true, className: nginx, annotations: {a: b}, hosts: [metrics.example], tls: [{secretName: tls, hosts: [metrics.example]}]}
serviceMonitor: {enabled: true, labels: {release: prometheus}, endpoint: {interval: 15s}}
backup:
  to: s3://metrics/fanout
  extraEnvFrom: [{secretRef: {name: aws}}]
  extraVolumes: [{name: extra, emptyDir: {}}]
  extraVolumeMounts: [{name: extra, mountPath: /extra}]
restore: {from: "s3://metrics/fanout", backup: 20270101T020000.000Z}
objstoreSecret: bucket
runtimeConfig: {overrides: {a: {drop_labels: [id]}}}
