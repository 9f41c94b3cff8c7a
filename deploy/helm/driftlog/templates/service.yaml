# For the console, and the first connection of a client that uses no door. After that it goes to the pods themselves.
apiVersion: v1
kind: Service
metadata:
  {{- include "driftlog.metadata" . | nindent 2 }}
spec:
  selector:
    {{- include "driftlog.selector" . | nindent 4 }}
  ports:
    - {name: kafka, port: 9092, targetPort: kafka}
    - {name: http, port: 8080, targetPort: http}
