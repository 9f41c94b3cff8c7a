apiVersion: v2
name: driftlog
description: A Kafka-compatible event log whose only source of truth is an object store
version: 0.1.1-dev
appVersion: "0.1.1-dev"
kubeVersion: ">=1.23.0-0"
