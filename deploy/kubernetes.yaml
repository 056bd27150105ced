# One region of a fleet. docs/operations/kubernetes.md has the two secrets that it needs.
apiVersion: v1
kind: Service
metadata:
  name: mergemesh-seeds
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its seeds.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: mergemesh}
  ports:
    - {name: peers, port: 7400}
---
apiVersion: v1
kind: Service
metadata:
  name: mergemesh
spec:
  # Nodes may serve different versions for a moment, and a push uses several connections.
  sessionAffinity: ClientIP
  selector: {app.kubernetes.io/name: mergemesh}
  ports:
    - {name: https, port: 7480}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: mergemesh
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: mergemesh}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: mergemesh
spec:
  serviceName: mergemesh-seeds
  # Writes need 3 nodes, so 4 accept them during a rolling update.
  replicas: 4
  # The default waits for the first pod's readiness, which needs the other pods.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: mergemesh}
  template:
    metadata:
      labels: {app.kubernetes.io/name: mergemesh}
    spec:
      # The variables of the service `mergemesh` would have the prefix of the node's settings.
      enableServiceLinks: false
      automountServiceAccountToken: false
      # Requests in progress and the handover take up to 26 seconds.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # The 3 copies of a write must be on 3 machines.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: mergemesh}
      containers:
        - name: node
          image: mergemesh
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - {name: MERGEMESH_REGION, value: default}
            - name: MERGEMESH_ADVERTISE
              value: $(POD_NAME).mergemesh-seeds.$(NAMESPACE).svc:7400
            - name: MERGEMESH_SEED
              value: mergemesh-seeds.$(NAMESPACE).svc:7400
            - {name: MERGEMESH_CLUSTER_KEY_FILE, value: /etc/mergemesh/cluster.key}
            - {name: MERGEMESH_TLS_CERT, value: /etc/mergemesh/tls.crt}
            - {name: MERGEMESH_TLS_KEY, value: /etc/mergemesh/tls.key}
          ports:
            - {name: peers, containerPort: 7400}
            - {name: https, containerPort: 7480}
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
          # docs/reference/capacity.md has the sizes for other models. These suit one of 4 GB.
          resources:
            requests: {cpu: "8", memory: 32Gi}
            limits: {memory: 32Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/mergemesh}
            - {name: secrets, mountPath: /etc/mergemesh, readOnly: true}
      volumes:
        - name: secrets
          projected:
            defaultMode: 0440
            sources:
              - secret: {name: mergemesh-key}
              - secret: {name: mergemesh-tls}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
