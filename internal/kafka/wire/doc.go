// Package wire reads and writes the parts of Kafka's protocol that are too hot for kmsg, which allocates
// for every partition and copies every batch. Fuzz tests hold it to kmsg's behaviour. It is pure.
//
// "Flexible" versions of a message (KIP-482) have varint lengths and tagged fields.
package wire
