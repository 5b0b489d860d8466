# A cluster in the namespace gemlog. docs/deployment.md creates its Secret, and bootstraps it.
apiVersion: v1
kind: ConfigMap
metadata:
  name: gemlog
data:
  GEMLOG_CLUSTER_ID: production
  GEMLOG_CONTROLLERS: gemlog-controller-0.gemlog-controller.gemlog.svc.cluster.local:7500,gemlog-controller-1.gemlog-controller.gemlog.svc.cluster.local:7500,gemlog-controller-2.gemlog-controller.gemlog.svc.cluster.local:7500
  GEMLOG_TLS_CERTIFICATE_FILE: /etc/gemlog/node.pem
  GEMLOG_TLS_KEY_FILE: /etc/gemlog/node.key
  GEMLOG_TLS_CA_FILE: /etc/gemlog/ca.pem
  GEMLOG_TOKEN_KEY_FILE: /etc/gemlog/token.keys
---
apiVersion: v1
kind: Service
metadata:
  name: gemlog-controller
spec:
  clusterIP: None
  # A node must be reachable before it is ready.
  publishNotReadyAddresses: true
  selector: { app: gemlog-controller }
  ports:
    - { name: native, port: 7500 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: gemlog-controller
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: gemlog-controller }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gemlog-controller
spec:
  serviceName: gemlog-controller
  # GEMLOG_CONTROLLERS names each of them.
  replicas: 3
  # After an outage, no node becomes ready without the others.
  podManagementPolicy: Parallel
  # Longer than the 30 s for which CoreDNS may still return a pod's previous address.
  minReadySeconds: 45
  selector:
    matchLabels: { app: gemlog-controller }
  template:
    metadata:
      labels: { app: gemlog-controller }
    spec:
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, fsGroup: 7400 }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: gemlog-controller }
      containers:
        - name: controller
          image: gemlog:0.4.0
          args: [controller]
          envFrom:
            - configMapRef: { name: gemlog }
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - name: GEMLOG_ADDRESS
              value: $(POD_NAME).gemlog-controller.gemlog.svc.cluster.local:7500
          ports:
            - { name: native, containerPort: 7500 }
          readinessProbe:
            httpGet: { path: /ready, port: native, scheme: HTTPS }
            periodSeconds: 1
          # A CPU limit would pause the node, and its peers would replace it.
          resources:
            requests: { cpu: "1", memory: 2Gi }
            limits: { memory: 2Gi }
          volumeMounts:
            - { name: data, mountPath: /var/lib/gemlog }
            - { name: credentials, mountPath: /etc/gemlog, readOnly: true }
      volumes:
        - name: credentials
          secret: { secretName: gemlog, defaultMode: 288 } # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 10Gi }
---
apiVersion: v1
kind: Service
metadata:
  name: gemlog-server
spec:
  clusterIP: None
  # A node must be reachable before it is ready.
  publishNotReadyAddresses: true
  selector: { app: gemlog-server }
  ports:
    - { name: native, port: 7400 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: gemlog-server
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: gemlog-server }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: gemlog-server
spec:
  serviceName: gemlog-server
  # Three copies, and a spare that replaces a failed server at once.
  replicas: 4
  # After an outage, no node becomes ready without the others.
  podManagementPolicy: Parallel
  # Longer than the 30 s for which CoreDNS may still return a pod's previous address.
  minReadySeconds: 45
  selector:
    matchLabels: { app: gemlog-server }
  template:
    metadata:
      labels: { app: gemlog-server }
    spec:
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      securityContext: { runAsNonRoot: true, fsGroup: 7400 }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: gemlog-server }
      containers:
        - name: server
          image: gemlog:0.4.0
          args: [server]
          envFrom:
            - configMapRef: { name: gemlog }
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - name: GEMLOG_ADDRESS
              value: $(POD_NAME).gemlog-server.gemlog.svc.cluster.local:7400
            # Without a CPU limit, a server would size itself for the whole machine.
            - name: GEMLOG_PARTITIONS
              value: "1" # Two thirds of the requested cores.
          ports:
            - { name: native, containerPort: 7400 }
            - { name: heartbeats, containerPort: 7400, protocol: UDP }
            - { name: https, containerPort: 7401 }
          readinessProbe:
            httpGet: { path: /ready, port: https, scheme: HTTPS }
            periodSeconds: 1
          # A CPU limit would pause the node, and its peers would replace it.
          resources:
            requests: { cpu: "2", memory: 8Gi }
            limits: { memory: 8Gi }
          volumeMounts:
            - { name: data, mountPath: /var/lib/gemlog }
            - { name: credentials, mountPath: /etc/gemlog, readOnly: true }
      volumes:
        - name: credentials
          secret: { secretName: gemlog, defaultMode: 288 } # 0440
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
---
apiVersion: v1
kind: Service
metadata:
  name: gemlog-http
spec:
  selector: { app: gemlog-server }
  ports:
    - { name: https, port: 443, targetPort: https }
