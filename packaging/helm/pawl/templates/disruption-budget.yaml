# A restarted node counts toward no majority until it is ready, so only one may be away.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: pawl
      app.kubernetes.io/instance: {{ .Release.Name }}
