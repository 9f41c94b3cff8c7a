apiVersion: v2
name: driftlog
description: A Kafka-compatible event log whose only source of truth is an object store
version: 0.2.0
appVersion: "0.2.0"
kubeVersion: ">=1.23.0-0"
