# Workers of the pool "pods", which join a cluster outside Kubernetes; see docs/operators/pools.md.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: heddle-worker
spec:
  replicas: 4
  selector:
    matchLabels: {app: heddle-worker}
  template:
    metadata:
      labels: {app: heddle-worker}
    spec:
      automountServiceAccountToken: false
      # After SIGTERM, a worker stores its results and ends within 10 s.
      terminationGracePeriodSeconds: 15
      # The pause container then reaps orphans.
      shareProcessNamespace: true
      securityContext:
        runAsNonRoot: true
        fsGroup: 1000
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: worker
          image: heddle
          args: [node, --cluster, /etc/heddle/cluster.toml, --pool, pods, --directory, /data]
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
