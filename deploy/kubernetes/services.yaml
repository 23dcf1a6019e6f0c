# For Grafana and Prometheus: http://fanout:9090
apiVersion: v1
kind: Service
metadata: {name: fanout}
spec:
  selector: {app: fanout, role: query}
  ports: [{name: http, port: 9090}]
---
apiVersion: v1
kind: Service
metadata: {name: fanout-nodes}
spec:
  clusterIP: None
  # A store becomes ready only by talking to its peers.
  publishNotReadyAddresses: true
  selector: {app: fanout}
  ports: [{name: http, port: 9090}, {name: rpc, port: 9190}]
