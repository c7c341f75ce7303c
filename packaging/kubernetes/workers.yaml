# Workers that join a cluster outside Kubernetes; see docs/operators/containers.md. A pod runs the node of its
# own name: heddle-worker-0, heddle-worker-1 and so on.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: heddle-worker
spec:
  replicas: 4
  serviceName: heddle-worker
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: heddle-worker}
  template:
    metadata:
      labels: {app: heddle-worker}
    spec:
      automountServiceAccountToken: false
      # The pause container then reaps orphans, and SIGTERM ends the worker at once.
      shareProcessNamespace: true
      securityContext:
        runAsNonRoot: true
        fsGroup: 1000
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: heddle
          args: [node, --cluster, /etc/heddle/cluster.toml, --name, "$(POD_NAME)", --directory, /data/node]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          # The limits set the number of jobs.
          resources:
            limits: {cpu: "8", memory: 12Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: cluster, mountPath: /etc/heddle/cluster.toml, subPath: cluster.toml}
            - {name: certificates, mountPath: /etc/heddle/certificates}
            - {name: data, mountPath: /data}
      volumes:
        - name: cluster
          configMap: {name: heddle-cluster}
        - name: certificates
          secret: {secretName: heddle-certificates, defaultMode: 0440}
        - name: data
          emptyDir: {}
