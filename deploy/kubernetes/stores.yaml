apiVersion: apps/v1
kind: StatefulSet
metadata: {name: store}
spec:
  serviceName: fanout-nodes
  replicas: 3
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: fanout, role: store}
  template:
    metadata:
      labels: {app: fanout, role: store}
    spec:
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 65534}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: fanout, role: store}
      initContainers:
        # Only while the ConfigMap fanout-founding exists: a replaced disk must start empty.
        - name: found
          image: fanout
          command: [sh, -c]
          args:
            - |
              if [ -n "$FOUNDING" ] && [ ! -e /data/store ]; then
                fanout init --name "$HOSTNAME" --topology /etc/fanout/topology.yaml --data /data/store
              fi
          env:
            - name: FOUNDING
              valueFrom:
                configMapKeyRef: {name: fanout-founding, key: now, optional: true}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: topology, mountPath: /etc/fanout}
      containers:
        - name: fanout
          image: fanout
          args: [store, --name=$(NAME), --topology=/etc/fanout/topology.yaml, --data=/data/store, "--listen=:9090", "--rpc-listen=:9190", --credentials=/credentials.pem]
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
          # A node takes half of the limit, and the page cache has the rest.
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: topology, mountPath: /etc/fanout}
            # Only its own file, so that it cannot pass for another node.
            - {name: credentials, mountPath: /credentials.pem, subPathExpr: $(NAME).pem, readOnly: true}
      volumes:
        - {name: credentials, secret: {secretName: fanout-credentials, defaultMode: 0440}}
        - {name: topology, configMap: {name: fanout-topology}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: store}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: fanout, role: store}
