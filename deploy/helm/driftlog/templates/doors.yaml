{{- if .Values.doors.replicas }}
{{- $name := printf "%s-door" .Release.Name }}
# How doors find their first nodes. They judge nodes for themselves, so those that are not ready are listed too.
apiVersion: v1
kind: Service
metadata:
  name: {{ printf "%s-nodes" .Release.Name | quote }}
  labels:
    {{- include "driftlog.doorSelector" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    {{- include "driftlog.selector" . | nindent 4 }}
  ports:
    - {name: door, port: 9095, targetPort: door}
---
# Clients bootstrap from this, and never leave it. Each virtual broker has a port.
apiVersion: v1
kind: Service
metadata:
  {{- include "driftlog.doorMetadata" . | nindent 2 }}
spec:
  selector:
    {{- include "driftlog.doorSelector" . | nindent 4 }}
  ports:
    - {name: kafka, port: 9092}
    {{- range until 255 }}
    - {name: broker-{{ . }}, port: {{ add 9093 . }}}
    {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "driftlog.doorMetadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "driftlog.doorSelector" . | nindent 6 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "driftlog.doorMetadata" . | nindent 2 }}
spec:
  replicas: {{ .Values.doors.replicas }}
  minReadySeconds: 10
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels:
      {{- include "driftlog.doorSelector" . | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "driftlog.doorSelector" . | nindent 8 }}
      annotations: {{ toJson .Values.doors.podAnnotations }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 10
      nodeSelector: {{ toJson .Values.doors.nodeSelector }}
      tolerations: {{ toJson .Values.doors.tolerations }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              {{- include "driftlog.doorSelector" . | nindent 14 }}
      containers:
        - name: door
          image: {{ .Values.image | quote }}
          args:
            - door
            - --listen=:9092
            - {{ printf "--advertise=%s:9092" (default (printf "%s.%s.svc" $name .Release.Namespace) .Values.doors.host) | quote }}
            - {{ printf "--nodes=%s-nodes.%s.svc:9095" .Release.Name .Release.Namespace | quote }}
            - --http=:8080
            - --log-json
            {{- range .Values.doors.extraArgs }}
            - {{ quote . }}
            {{- end }}
          ports:
            - {name: kafka, containerPort: 9092}
            - {name: http, containerPort: 8080}
          # While no node answers, a door holds clients. Taking all doors out of the Service would refuse them, hence the threshold.
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 2
            failureThreshold: 5
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 5
          {{- if semverCompare ">=1.30.0-0" .Capabilities.KubeVersion.Version }}
          # The Service takes a moment to stop sending clients here.
          lifecycle:
            preStop:
              sleep: {seconds: 3}
          {{- end }}
          resources:
            requests: {cpu: {{ quote .Values.doors.cpu }}, memory: {{ int .Values.doors.memoryMiB }}Mi}
          securityContext:
            runAsNonRoot: true
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            seccompProfile: {type: RuntimeDefault}
{{- end }}
