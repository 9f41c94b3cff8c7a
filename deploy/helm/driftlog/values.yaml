# Both are required. Build the image from deploy/Dockerfile and push it to a registry of yours.
image: ""
store: "" # s3://BUCKET/PREFIX

s3Endpoint: "" # for a store other than Amazon's
region: us-east-1
# Credentials come from the service account (see deploy/iam-policy.json), or else from a Secret
# with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY.
serviceAccountAnnotations: {}
credentialsSecret: ""

cpu: "2"
# The node's --memory. The container's limit is an eighth more.
memoryMiB: 2048

replicas: 3 # the least, if autoscaling is on
autoscaling:
  enabled: true
  maxReplicas: 16
  cpuPercent: 60

# See docs/security.md. Clients are told pods' addresses, which the certificate will not name.
tls:
  secret: "" # with tls.crt and tls.key; it is reloaded when it changes
  clientCA: false # authenticate clients by that Secret's ca.crt
  http: false
sasl: [] # any of scram-sha-512, scram-sha-256, plain
allowOpen: false # needed if there is neither sasl nor tls.clientCA: all who can reach a pod then have full access
superUsers: [] # counts only when the cluster is first secured; after that, see "driftlog security set"

extraArgs: []
podAnnotations: {}
nodeSelector: {}
tolerations: []
