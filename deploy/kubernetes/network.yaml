apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata: {name: fanout}
spec:
  podSelector:
    matchLabels: {app: fanout}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: rpc}]
      from:
        - podSelector:
            matchLabels: {app: fanout}
    # Whoever reaches HTTP can read and write. Label the namespaces of Prometheus and Grafana.
    - ports: [{port: http}]
      from:
        - podSelector: {}
        - namespaceSelector:
            matchLabels: {fanout-client: "true"}
