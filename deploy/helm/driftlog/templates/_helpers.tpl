{{- define "driftlog.selector" -}}
app.kubernetes.io/name: driftlog
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "driftlog.metadata" -}}
name: {{ .Release.Name | quote }}
labels:
  {{- include "driftlog.selector" . | nindent 2 }}
{{- end }}

{{- define "driftlog.doorSelector" -}}
app.kubernetes.io/name: driftlog-door
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{- define "driftlog.doorMetadata" -}}
name: {{ printf "%s-door" .Release.Name | quote }}
labels:
  {{- include "driftlog.doorSelector" . | nindent 2 }}
{{- end }}
