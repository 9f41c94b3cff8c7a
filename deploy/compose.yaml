# Three nodes and the local store, for trying Driftlog out:
#
#   docker compose -f deploy/compose.yaml up --build
#
# Clients on this machine connect to 127.0.0.1:9092, and the console is at http://127.0.0.1:8080.
# A node advertises one address, so for clients in other containers, remove DRIFTLOG_ADVERTISE.
x-image: &image
  build: {context: .., dockerfile: deploy/Dockerfile}
  restart: unless-stopped
  read_only: true

x-node: &node
  <<: *image
  depends_on: [store]
  mem_limit: 640m

x-settings: &settings
  DRIFTLOG_STORE: s3://driftlog/log
  DRIFTLOG_S3_ENDPOINT: http://store:9000
  DRIFTLOG_ALLOW_OPEN: "true" # the ports are published on loopback only
  DRIFTLOG_MEMORY: 512MiB
  AWS_ACCESS_KEY_ID: node
  AWS_SECRET_ACCESS_KEY: unchecked

services:
  store:
    <<: *image
    command: [store, "--listen=:9000", --dir=/data]
    volumes: ["objects:/data"]
  node-1:
    <<: *node
    environment: {<<: *settings, DRIFTLOG_ADVERTISE: "127.0.0.1:9092"}
    ports: ["127.0.0.1:9092:9092", "127.0.0.1:8080:8080"]
  node-2:
    <<: *node
    environment: {<<: *settings, DRIFTLOG_ADVERTISE: "127.0.0.1:9093"}
    ports: ["127.0.0.1:9093:9092", "127.0.0.1:8081:8080"]
  node-3:
    <<: *node
    environment: {<<: *settings, DRIFTLOG_ADVERTISE: "127.0.0.1:9094"}
    ports: ["127.0.0.1:9094:9092", "127.0.0.1:8082:8080"]

volumes:
  objects:
