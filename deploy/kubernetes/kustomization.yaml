# Make the files of secrets/ as docs/kubernetes.md says, name your image below, and run "kubectl apply -k" on this folder.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
namespace: peerstat
resources: [namespace.yaml, access.yaml, priority.yaml, services.yaml, daemonset.yaml]
labels:
  - pairs: {app.kubernetes.io/name: peerstat}
    includeSelectors: true

images:
  - name: peerstat
    newName: localhost/peerstat
    newTag: 0.2.0

# These two get a new name whenever they change, so applying a change restarts the agents a few at a time.
secretGenerator:
  - name: peerstat
    files: [secrets/key, secrets/token, secrets/read-token, secrets/write-token, secrets/tls.crt, secrets/tls.key]
configMapGenerator:
  - name: peerstat
    # Each flag of "peerstat agent --help" is a variable: --otlp-keep is PEERSTAT_OTLP_KEEP.
    literals:
      - PEERSTAT_EPOCH=10s
      - PEERSTAT_LOG_FORMAT=json
