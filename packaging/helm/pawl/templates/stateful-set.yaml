apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ .Values.nodeCount }}
  ordinals:
    start: 1
  # After a full stop, no node is ready until the others run. Updates still take one at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: pawl
      app.kubernetes.io/instance: {{ .Release.Name }}
  template:
    metadata:
      labels: *labels
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: *labels
      containers:
        - name: pawl
          image: {{ required "set image to one that was built from the Dockerfile" .Values.image | quote }}
          args: [node, run, --config, /etc/pawl/node.properties]
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
          ports:
            - { name: pawl, containerPort: 7400 }
            - { name: https, containerPort: 7401 }
          resources: {{ toJson .Values.resources }}
          # Recovery of a large log can take minutes, and must not be interrupted.
          startupProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            periodSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: { path: /healthz, port: https, scheme: HTTPS }
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: { path: /readyz, port: https, scheme: HTTPS }
            periodSeconds: 2
            timeoutSeconds: 5
          volumeMounts:
            - { name: data, mountPath: /var/lib/pawl }
            - { name: runtime, mountPath: /dev/shm }
            - { name: config, mountPath: /etc/pawl, subPathExpr: $(POD_NAME), readOnly: true }
      volumes:
        # Keeps the restart marker when the container restarts.
        - name: runtime
          emptyDir: { medium: Memory, sizeLimit: 1Mi }
        - name: config
          projected:
            defaultMode: 0440
            sources:
              {{- range $id := untilStep 1 (add1 .Values.nodeCount | int) 1 }}
              {{- $pod := printf "%s-%d" $.Release.Name $id }}
              - secret:
                  name: {{ $pod }}
                  items:
                    {{- range list "node.properties" "node.pem" "node.key" "ca.pem" }}
                    - { key: {{ . }}, path: {{ $pod }}/{{ . }} }
                    {{- end }}
              {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests:
            storage: {{ .Values.storage.size }}
