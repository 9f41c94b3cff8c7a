# Three nodes, two doors and the local store, for trying Driftlog out:
#
#   docker compose -f deploy/compose.yaml up --build
#
# Clients on this machine connect to 127.0.0.1:9092, and the console is at http://127.0.0.1:8080.
# Clients in other containers connect to kafka:9092. If a port from 9092 to 9347 is taken on this machine, change
# the door's --advertise and its first range of ports, as to 127.0.0.1:19092 and 19092-19347.
x-image: &image
  build: {context: .., dockerfile: deploy/Dockerfile}
  restart: unless-stopped
  read_only: true

x-node: &node
  <<: *image
  depends_on: [store]
  mem_limit: 640m
  environment:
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
  node-1: {<<: *node, ports: ["127.0.0.1:8080:8080"]}
  node-2: {<<: *node, ports: ["127.0.0.1:8081:8080"]}
  node-3: {<<: *node, ports: ["127.0.0.1:8082:8080"]}
  door:
    <<: *image
    command: [door, "--listen=:9092", "--advertise=127.0.0.1:9092", "--nodes=node-1:9095,node-2:9095,node-3:9095"]
    ports: ["127.0.0.1:9092-9347:9092-9347"]
  kafka:
    <<: *image
    command: [door, "--listen=:9092", "--advertise=kafka:9092", "--nodes=node-1:9095,node-2:9095,node-3:9095"]

volumes:
  objects:
