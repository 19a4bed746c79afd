# Takes StatsD at /var/run/peerstat/statsd.sock on each node. To use it, add "components: [statsd]" to ../kustomization.yaml.
# It is apart because the restricted Pod Security Standard allows no folder of the host's. See journal/grpc-and-unix-sockets.md.
apiVersion: kustomize.config.k8s.io/v1alpha1
kind: Component
patches:
  - patch: |
      apiVersion: v1
      kind: Namespace
      metadata:
        name: peerstat
        labels:
          pod-security.kubernetes.io/enforce: privileged
          pod-security.kubernetes.io/warn: privileged
  - patch: |
      apiVersion: apps/v1
      kind: DaemonSet
      metadata:
        name: peerstat
      spec:
        template:
          spec:
            # The agent tells a gauge's senders apart by their process ids.
            hostPID: true
            # The kubelet makes the folder root's. The containers still have no capabilities.
            securityContext: {runAsNonRoot: false, runAsUser: 0}
            containers:
              - name: agent
                env:
                  - {name: PEERSTAT_STATSD, value: "unix:///run/statsd/statsd.sock"}
                volumeMounts:
                  - {name: statsd, mountPath: /run/statsd}
            volumes:
              - name: statsd
                hostPath: {path: /var/run/peerstat, type: DirectoryOrCreate}
