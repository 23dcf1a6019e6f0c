# Query nodes keep no samples. By their folders they notice stores that have gone back, and repeat alerts through an outage.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: query}
spec:
  serviceName: fanout-nodes
  replicas: 2
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: fanout, role: query}
  template:
    metadata:
      labels: {app: fanout, role: query}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65534}
      containers:
        - name: fanout
          image: fanout
          args: [query, --name=$(NAME), --topology=/etc/fanout/topology.yaml, --data=/data, "--listen=:9090", "--rpc-listen=:9190", --credentials=/credentials.pem, --memory-limit=3GiB, "--rule-files=/rules/*.y*ml"]
          env:
            - name: NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports: [{name: http, containerPort: 9090}, {name: rpc, containerPort: 9190}]
          readinessProbe:
            httpGet: {path: /-/ready, port: http}
          livenessProbe:
            httpGet: {path: /-/healthy, port: http}
            timeoutSeconds: 10
          # SIGTERM closes the port at once, so the Service must drop the pod first.
          lifecycle:
            preStop:
              exec: {command: [sleep, "5"]}
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: topology, mountPath: /etc/fanout}
            - {name: rules, mountPath: /rules}
            # Only its own file, so that it cannot pass for another node.
            - {name: credentials, mountPath: /credentials.pem, subPathExpr: $(NAME).pem, readOnly: true}
      volumes:
        - {name: credentials, secret: {secretName: fanout-credentials, defaultMode: 0440}}
        # kubectl create configmap fanout-rules --from-file=DIR; and add --alertmanager-url to the args.
        - {name: rules, configMap: {name: fanout-rules, optional: true}}
        - {name: topology, configMap: {name: fanout-topology}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
