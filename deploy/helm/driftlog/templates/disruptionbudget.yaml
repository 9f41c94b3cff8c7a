# For latency, not for safety: losing every node at once loses nothing.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "driftlog.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "driftlog.selector" . | nindent 6 }}
