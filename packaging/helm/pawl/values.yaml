# An image that was built from the Dockerfile. None is published.
image: ""

# Node N is the pod RELEASE-N, from 1, and reads its files from the secret RELEASE-N.
nodeCount: 3

storage:
  size: 200Gi
  className: ""

# A node sizes its heap and its threads from these limits.
resources:
  limits:
    cpu: 4
    memory: 16Gi

nodeSelector: {}
tolerations: []
