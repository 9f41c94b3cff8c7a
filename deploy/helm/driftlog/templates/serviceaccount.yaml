apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "driftlog.metadata" . | nindent 2 }}
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
