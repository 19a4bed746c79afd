# The agents find each other through this name.
apiVersion: v1
kind: Service
metadata:
  name: peerstat-seeds
spec:
  clusterIP: None
  # An agent is ready once it is counted, for which it must first find the others.
  publishNotReadyAddresses: true
  ports:
    - {name: gossip, port: 7479, protocol: UDP, targetPort: gossip}
---
# A pod reaches the agent on its own node through this name. Its token never leaves the node.
apiVersion: v1
kind: Service
metadata:
  name: peerstat
spec:
  internalTrafficPolicy: Local
  # An agent turns ready only after the first epoch in which it is counted, and needs that epoch's readings.
  publishNotReadyAddresses: true
  ports:
    - {name: http, port: 7480, targetPort: http}
    - {name: otlp-grpc, port: 4317, targetPort: otlp-grpc, appProtocol: grpc}
    - {name: otlp-http, port: 4318, targetPort: otlp-http}
---
# Prometheus, and whatever else reads from other nodes, finds the agents through this name.
apiVersion: v1
kind: Service
metadata:
  name: peerstat-tls
spec:
  # An agent that is not counted is the one whose metrics are needed most.
  publishNotReadyAddresses: true
  ports:
    - {name: https, port: 7443, targetPort: https}
