# Both are required. Build the image from deploy/Dockerfile and push it to a registry of yours.
image: ""
store: "" # s3://BUCKET/PREFIX, gs://BUCKET/PREFIX or azblob://CONTAINER/PREFIX

s3Endpoint: "" # for a store other than Amazon's
s3KmsKey: "" # the ARN of a key for SSE-KMS; see docs/security.md
region: us-east-1
storeEndpoint: "" # an emulator or a private endpoint, for gs:// or azblob://
azure: # see docs/clouds.md
  storageAccount: ""
  clientId: "" # of a managed identity; it turns workload identity on
google: # see docs/clouds.md
  keySecret: "" # with key.json, where there is no Workload Identity
# Credentials come from the service account (see deploy/iam-policy.json), or else from a Secret
# with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AZURE_STORAGE_KEY.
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

# Clients bootstrap from RELEASE-door:9092. See docs/doors.md.
doors:
  replicas: 2 # 0 for none, as when they run beside the clients
  host: "" # what clients are told, if not RELEASE-door.NAMESPACE.svc
  # Networks from which nodes believe a door's word on its clients' addresses. Only doors may be able to connect from them.
  trusted: []
  cpu: "1"
  memoryMiB: 256
  extraArgs: []
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []

# See docs/security.md. The certificate must name the doors' host. Clients that use no door are told pods' addresses, which it will not name.
tls:
  secret: "" # with tls.crt and tls.key; it is reloaded when it changes
  clientCA: false # authenticate clients by that Secret's ca.crt
  http: false
sasl: [] # any of scram-sha-512, scram-sha-256, plain, oauthbearer
allowOpen: false # needed if there is neither sasl nor tls.clientCA: all who can reach a pod then have full access
# For oauthbearer, which needs the first two. See docs/security.md.
oidc:
  issuer: "" # https://..., exactly as in the provider's tokens
  audiences: []
  userClaim: "" # if not sub
  keys: "" # the URL of the provider's keys, if not the one that the issuer gives
  caSecret: "" # with ca.crt, if the provider's certificate is from a CA of your own
superUsers: [] # counts only when the cluster is first secured; after that, see "driftlog security set"

extraArgs: []
podAnnotations: {}
nodeSelector: {}
tolerations: []
