// Package routes puts a node's view of the cluster in Kafka's terms: brokers, partitions' leaders, replicas in a zone, and coordinators.
package routes
