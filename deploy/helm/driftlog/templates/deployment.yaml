# Nodes have no disk and no identity, so they need no StatefulSet.
{{- $scheme := ternary "HTTPS" "HTTP" .Values.tls.http }}
{{- $limit := printf "%dMi" (div (mul .Values.memoryMiB 9) 8) }}
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "driftlog.metadata" . | nindent 2 }}
spec:
  {{- if not .Values.autoscaling.enabled }}
  replicas: {{ .Values.replicas }}
  {{- end }}
  # A node that has taken lanes over needs a moment to have standbys for them.
  minReadySeconds: 10
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels:
      {{- include "driftlog.selector" . | nindent 6 }}
  template:
    metadata:
      labels:
        {{- include "driftlog.selector" . | nindent 8 }}
        {{- if .Values.azure.clientId }}
        azure.workload.identity/use: "true"
        {{- end }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      serviceAccountName: {{ .Release.Name | quote }}
      automountServiceAccountToken: false
      # Their variables would begin with DRIFTLOG_, as flags do.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 10
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      topologySpreadConstraints:
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels:
              {{- include "driftlog.selector" . | nindent 14 }}
      containers:
        - name: node
          image: {{ required "set image to one built from deploy/Dockerfile" .Values.image | quote }}
          args:
            - node
            - {{ printf "--store=%s" (required "set store to s3://BUCKET/PREFIX" .Values.store) | quote }}
            - --listen=:9092
            - --advertise=[$(POD_IP)]:9092
            - --peer-listen=:9093
            - --peer-advertise=[$(POD_IP)]:9093
            - --door-listen=:9095
            - --door-advertise=[$(POD_IP)]:9095
            {{- with .Values.doors.trusted }}
            - {{ printf "--door-trusted=%s" (join "," .) | quote }}
            {{- end }}
            - --http=:8080
            - --memory={{ int .Values.memoryMiB }}MiB
            - --log-json
            {{- with .Values.s3Endpoint }}
            - {{ printf "--s3-endpoint=%s" . | quote }}
            {{- end }}
            {{- with .Values.storeEndpoint }}
            - {{ printf "--store-endpoint=%s" . | quote }}
            {{- end }}
            {{- with .Values.s3KmsKey }}
            - {{ printf "--s3-kms-key=%s" . | quote }}
            {{- end }}
            {{- if .Values.tls.secret }}
            - --tls-cert=/tls/tls.crt
            - --tls-key=/tls/tls.key
            {{- end }}
            {{- if .Values.tls.clientCA }}
            - --tls-client-ca=/tls/ca.crt
            {{- end }}
            {{- if .Values.tls.http }}
            - --http-tls
            {{- end }}
            {{- with .Values.sasl }}
            - --sasl={{ join "," . }}
            {{- end }}
            {{- if has "oauthbearer" .Values.sasl }}
            - {{ printf "--oidc-issuer=%s" (required "oauthbearer needs oidc.issuer" .Values.oidc.issuer) | quote }}
            - {{ printf "--oidc-audience=%s" (required "oauthbearer needs oidc.audiences" (join "," .Values.oidc.audiences)) | quote }}
            {{- else if .Values.oidc.issuer }}
            {{- fail "oidc.issuer needs oauthbearer in sasl" }}
            {{- end }}
            {{- with .Values.oidc.userClaim }}
            - {{ printf "--oidc-user-claim=%s" . | quote }}
            {{- end }}
            {{- with .Values.oidc.keys }}
            - {{ printf "--oidc-keys=%s" . | quote }}
            {{- end }}
            {{- if .Values.oidc.caSecret }}
            - --oidc-ca=/oidc/ca.crt
            {{- end }}
            {{- with .Values.superUsers }}
            - {{ printf "--super-users=%s" (join ";" .) | quote }}
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: AWS_REGION, value: {{ quote .Values.region }}}
            {{- if eq (toString .Values.allowOpen) "true" }}
            - {name: DRIFTLOG_ALLOW_OPEN, value: "true"}
            {{- else if not (or .Values.sasl .Values.tls.clientCA) }}
            {{- fail "set sasl or tls.clientCA, or allowOpen=true if all who can reach a pod may have full access" }}
            {{- end }}
            {{- with .Values.azure.storageAccount }}
            - {name: AZURE_STORAGE_ACCOUNT, value: {{ quote . }}}
            {{- end }}
            {{- with .Values.azure.clientId }}
            - {name: AZURE_CLIENT_ID, value: {{ quote . }}}
            {{- end }}
            {{- if .Values.google.keySecret }}
            - {name: GOOGLE_APPLICATION_CREDENTIALS, value: /google/key.json}
            {{- end }}
          {{- with .Values.credentialsSecret }}
          envFrom:
            - secretRef: {name: {{ quote . }}}
          {{- end }}
          ports:
            - {name: kafka, containerPort: 9092}
            - {name: peer, containerPort: 9093}
            - {name: door, containerPort: 9095}
            - {name: http, containerPort: 8080}
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
          # /healthz does not depend on the store, so an outage there restarts nothing.
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
            timeoutSeconds: 5
          # No CPU limit: being throttled would show in every ack.
          resources:
            requests: {cpu: {{ quote .Values.cpu }}, memory: {{ $limit }}}
            limits: {memory: {{ $limit }}}
          securityContext:
            runAsNonRoot: true
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
            seccompProfile: {type: RuntimeDefault}
      {{- if or .Values.tls.secret .Values.google.keySecret .Values.oidc.caSecret }}
      {{- $secrets := dict "tls" .Values.tls.secret "google" .Values.google.keySecret "oidc" .Values.oidc.caSecret }}
          volumeMounts:
            {{- range $name, $secret := $secrets }}
            {{- if $secret }}
            - {name: {{ $name }}, mountPath: /{{ $name }}, readOnly: true}
            {{- end }}
            {{- end }}
      volumes:
        {{- range $name, $secret := $secrets }}
        {{- if $secret }}
        - {name: {{ $name }}, secret: {secretName: {{ quote $secret }}}}
        {{- end }}
        {{- end }}
      {{- end }}
