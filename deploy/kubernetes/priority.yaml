# A full node makes room for its agent, and one under pressure evicts it after the pods that it serves.
apiVersion: scheduling.k8s.io/v1
kind: PriorityClass
metadata:
  name: peerstat
# The highest that a class may have besides Kubernetes' own, which some clusters keep for kube-system.
value: 1000000000
description: Peerstat's agents, one on each node.
