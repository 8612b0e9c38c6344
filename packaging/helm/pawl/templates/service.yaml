# Gives each node the stable name RELEASE-N.RELEASE.NAMESPACE.svc, which its certificate has.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  # A node becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: pawl
    app.kubernetes.io/instance: {{ .Release.Name }}
  ports:
    - { name: pawl, port: 7400 }
    - { name: https, port: 7401 }
