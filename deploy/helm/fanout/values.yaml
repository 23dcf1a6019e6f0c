# docs/kubernetes.md has the steps.

# The cluster's topology file, which decides how many pods there are. Give it with --set-file topology=topology.yaml.
topology: ""

# True only for the first install. While it is true, a store with an empty disk prepares it for a new cluster.
founding: false

# For each of the topology's zones, the value of zoneLabel on its machines, such as {a: eu-west-1a, b: eu-west-1b, c: eu-west-1c}.
zones: {}
zoneLabel: topology.kubernetes.io/zone

image:
  repository: "" # where you pushed the image from `make dist`
  tag: "" # by default, the chart's version
  pullSecrets: []

# The Secret that holds the files of certs/nodes, from `fanout certs`.
credentialsSecret: fanout-credentials
# A Secret holds about 600 nodes' files. For more, name one for each of the topology's zones, as in {a: fanout-credentials-a}.
credentialsSecrets: {}

# That of the nodes and of backups, as for a cloud's role. It needs no rights in Kubernetes.
serviceAccount: {create: false, name: "", annotations: {}}

store:
  # A node takes half of the memory limit, and the page cache has the rest.
  resources:
    requests: {cpu: "2", memory: 8Gi}
    limits: {memory: 8Gi}
  disk: {size: 200Gi, storageClass: ""}
  extraArgs: []
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}
  podLabels: {}
  priorityClassName: ""
  affinity: {}
  extraEnv: []
  extraEnvFrom: []
  extraVolumes: []
  extraVolumeMounts: []

query:
  resources:
    requests: {cpu: "2", memory: 8Gi}
    limits: {memory: 8Gi}
  disk: {size: 20Gi, storageClass: ""}
  extraArgs: []
  nodeSelector: {}
  tolerations: []
  podAnnotations: {}
  podLabels: {}
  priorityClassName: ""
  affinity: {}
  extraEnv: []
  extraEnvFrom: []
  extraVolumes: []
  extraVolumeMounts: []
  # Whether clients of the Service may change the settings, and so cut retention. If it is not set, they may only if extraArgs
  # has --admins, which needs passwords. `fanout settings` always works inside a pod: see docs/kubernetes.md.
  enableSettings: null
  enableBackfill: false # for `fanout import`

rules:
  # Prometheus's rule files, by name: --set-file rules.files.api=api.yaml. Each becomes a ConfigMap, which holds 1 MiB.
  files: {}
  # Your own ConfigMaps. Their keys that end in .yaml or .yml are rule files, and no two may have the same name.
  configMaps: []
  # With --tenants, in place of those two: the same for each tenant, as in {team-a: {files: {}, configMaps: []}}.
  tenants: {}

# The file of docs/overrides.md, as in {overrides: {team-a: {drop_labels: [id]}}}. Running nodes follow an edit.
# Giving it for the first time restarts the query nodes, one at a time.
runtimeConfig: {}

# A Secret with objstore.yml, for the stores' --objstore.config-file: see docs/bucket.md.
objstoreSecret: ""

alertmanager:
  urls: [] # one for each Alertmanager
  # For URLs with a password: keys of Secrets, each as {name: SECRET, key: KEY}.
  urlSecrets: []

# Where links in alerts lead.
externalURL: ""

http:
  # A Secret with web.yaml, for --web.config.file, and the files that it names.
  serverSecret: ""
  tls: false # whether web.yaml turns TLS on
  # A Secret with client.yaml, for --http.config.file. An upgrade asks for the cluster's status with it.
  clientSecret: ""

service: {type: ClusterIP, annotations: {}}

# Its controller must be among networkPolicy.clients. Without http.serverSecret, whoever reaches it can read and write everything.
ingress: {enabled: false, className: "", annotations: {}, hosts: [], tls: []}

# For prometheus-operator, whose Prometheus must be among networkPolicy.clients. endpoint takes interval, basicAuth, tlsConfig and so on.
serviceMonitor: {enabled: false, labels: {}, endpoint: {}}

# A CronJob that runs `fanout backup`.
backup:
  to: "" # s3://BUCKET/PREFIX, or a folder in one of extraVolumes. Without it there is no CronJob.
  schedule: 0 2 * * *
  keep: 7
  extraEnv: []
  extraEnvFrom: [] # as for the bucket's credentials
  extraVolumes: []
  extraVolumeMounts: []
  resources:
    requests: {cpu: 500m, memory: 1Gi}
    limits: {memory: 1Gi}

# While founding is true, a store with an empty disk begins from this backup, and not from nothing.
restore: {from: "", backup: ""}

networkPolicy:
  enabled: true
  # Who may reach HTTP, as the `from` of a NetworkPolicy. Without http.serverSecret, they can read and write everything.
  clients:
    - podSelector: {}
    - namespaceSelector:
        matchLabels: {fanout-client: "true"}

# The Job that restarts outdated pods, a zone at a time, after `helm upgrade` or `helm rollback`.
# Without it, a pod changes only when you delete it.
rollout:
  enabled: true
  kubectlImage: rancher/kubectl:v1.33.0 # any image that has kubectl on its path
  wait: 30m # the longest that it waits, each time, for the cluster to be whole
  resources: # A namespace with a quota refuses a pod that states none.
    requests: {cpu: 100m, memory: 256Mi}
    limits: {memory: 256Mi}
