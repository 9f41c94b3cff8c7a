# From the repository's root: docker build -f deploy/Dockerfile -t driftlog:0.2.0 .
FROM --platform=$BUILDPLATFORM golang:1.26 AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY . .
ARG TARGETARCH
RUN CGO_ENABLED=0 GOARCH=$TARGETARCH go build -trimpath -o /out/driftlog ./cmd/driftlog
RUN mkdir /out/data

FROM scratch
LABEL org.opencontainers.image.title=driftlog org.opencontainers.image.version=0.2.0
COPY --from=build /etc/ssl/certs/ca-certificates.crt /etc/ssl/certs/
COPY --from=build /out/driftlog /driftlog
# Only "driftlog store" writes here. A node writes no file.
COPY --from=build --chown=65532:65532 /out/data /data
USER 65532:65532
# Kafka, peers, doors, HTTP.
EXPOSE 9092 9093 9095 8080
ENTRYPOINT ["/driftlog"]
# A node also needs DRIFTLOG_STORE, and one of DRIFTLOG_SASL, DRIFTLOG_TLS_CLIENT_CA and DRIFTLOG_ALLOW_OPEN=true.
CMD ["node", "--listen=:9092", "--peer-listen=:9093", "--door-listen=:9095", "--http=:8080"]
