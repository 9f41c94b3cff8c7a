# For a client's first connection, and the console. After that, clients go to the pods themselves.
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
