apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: peerstat
spec:
  updateStrategy:
    type: RollingUpdate
    # Answers stay converged while 90% are counted. A surge would run two agents under one name.
    rollingUpdate: {maxUnavailable: 5%, maxSurge: 0}
  template:
    metadata:
      annotations:
        # An agent that gets SIGTERM before its node goes is no longer expected a minute later.
        cluster-autoscaler.kubernetes.io/enable-ds-eviction: "true"
    spec:
      serviceAccountName: peerstat
      # Services would otherwise set variables, and one named peerstat-... sets PEERSTAT_ ones.
      enableServiceLinks: false
      # A stop waits up to 27 s while its readings have no taker.
      terminationGracePeriodSeconds: 30
      priorityClassName: peerstat
      nodeSelector: {kubernetes.io/os: linux}
      # Pods on a tainted node need their agent too. The init container waits while a node is new or is being removed.
      tolerations:
        - operator: Exists
      # This label stops a node's agent cleanly, and keeps it off.
      affinity:
        nodeAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            nodeSelectorTerms:
              - matchExpressions:
                  - {key: peerstat/retired, operator: DoesNotExist}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      initContainers:
        - name: zone
          image: peerstat
          args: [kubernetes-zone, $(NODE), /run/peerstat/region]
          env:
            - {name: NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
          envFrom:
            - configMapRef: {name: peerstat}
          volumeMounts:
            - {name: account, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true}
            - {name: region, mountPath: /run/peerstat}
          resources:
            requests: {cpu: 20m, memory: 32Mi}
            limits: {memory: 64Mi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
      containers:
        - name: agent
          image: peerstat
          args: [agent]
          # As variables, these also serve the commands that "kubectl exec" runs.
          env:
            - {name: PEERSTAT_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: PEERSTAT_REGION_FILE, value: /run/peerstat/region}
            - {name: PEERSTAT_ADVERTISE, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: PEERSTAT_JOIN, value: peerstat-seeds}
            - {name: PEERSTAT_EPHEMERAL, value: "true"}
            # Plain HTTP is for this node's pods, and HTTPS for everyone else.
            - {name: PEERSTAT_HTTP, value: ":7480"}
            - {name: PEERSTAT_OTLP, value: 0.0.0.0}
            - {name: PEERSTAT_HTTPS, value: ":7443"}
            - {name: PEERSTAT_TLS_CERT, value: /etc/peerstat/tls.crt}
            - {name: PEERSTAT_TLS_KEY, value: /etc/peerstat/tls.key}
            - {name: PEERSTAT_KEY_FILE, value: /etc/peerstat/key}
            - {name: PEERSTAT_TOKEN_FILE, value: /etc/peerstat/token}
            - {name: PEERSTAT_READ_TOKEN_FILE, value: /etc/peerstat/read-token}
            - {name: PEERSTAT_WRITE_TOKEN_FILE, value: /etc/peerstat/write-token}
          envFrom:
            - configMapRef: {name: peerstat}
          ports:
            - {name: gossip, containerPort: 7479, protocol: UDP}
            - {name: http, containerPort: 7480}
            - {name: https, containerPort: 7443}
            - {name: otlp-grpc, containerPort: 4317}
            - {name: otlp-http, containerPort: 4318}
          # Health does not depend on peers, so a partition restarts nothing.
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 5
            failureThreshold: 6
          # A rollout stops at an agent that is not counted, unless its peers only have yet to get its datagram format.
          readinessProbe:
            httpGet: {path: "/readyz?for=rollout", port: http}
            periodSeconds: 5
            timeoutSeconds: 5
          volumeMounts:
            - {name: secrets, mountPath: /etc/peerstat, readOnly: true}
            - {name: region, mountPath: /run/peerstat, readOnly: true}
            - {name: state, mountPath: /var/lib/peerstat}
          # No limit on CPU: an agent works in a burst at each close, and throttling it delays the fleet.
          # The limit on memory is twice the worst load in docs/limits.md, since a kill loses the open epoch.
          resources:
            requests: {cpu: 20m, memory: 64Mi}
            limits: {memory: 768Mi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            readOnlyRootFilesystem: true
      volumes:
        - name: secrets
          secret: {secretName: peerstat, defaultMode: 288} # 0440
        - name: region
          emptyDir: {}
        # This outlives a crash and a reboot. A new pod learns the state from its peers.
        - name: state
          emptyDir: {}
        - name: account
          projected:
            defaultMode: 288
            sources:
              - serviceAccountToken: {path: token, expirationSeconds: 600}
              - configMap: {name: kube-root-ca.crt, items: [{key: ca.crt, path: ca.crt}]}
