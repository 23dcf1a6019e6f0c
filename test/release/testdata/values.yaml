# Every optional value of the chart.
founding: true
image: {pullSecrets: [pull]}
store:
  disk: {size: 1Ti, storageClass: local}
  extraArgs: [--catch-up-rate=64MiB]
  nodeSelector: {disk: local}
  tolerations: [{key: stores, operator: Exists}]
  podAnnotations: {prometheus.io/scrape: "true"}
query:
  enableBackfill: true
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
