package api

import (
	"sync"
	"time"

	"driftlog/internal/format"
	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
)

// After an abort, an owner refuses batches that may have been sent before it, and goes by the age of their connection. KafkaJS and
// old Sarama bear no refusal. But they send AddPartitionsToTxn on the connection that has their batches, and await its answer.
// So a partition's batches that follow that answer were sent after it, and all earlier ones on the connection have been read.

// maxAdded bounds a connection's memory of them. A partition that is forgotten may cost a refusal.
const maxAdded = 1 << 10

// addedPartitions has when a connection's AddPartitionsToTxn last succeeded, for each producer and partition.
type addedPartitions struct {
	mu sync.Mutex
	at map[addedPartition]time.Time
}

type addedPartition struct {
	producerID int64
	partition  format.Partition
}

// noteAdded comes just before the answer. It may wait.
func (c *conn) noteAdded(producerID int64, places []part.Place) {
	partitions := make([]format.Partition, len(places))
	for i, place := range places {
		partitions[i] = place.Partition
	}
	if await := c.server.backend.AwaitLinks; await != nil {
		await(partitions)
	}
	added := &c.added
	added.mu.Lock()
	defer added.mu.Unlock()
	now := time.Now()
	for _, partition := range partitions {
		key := addedPartition{producerID, partition}
		if _, known := added.at[key]; added.at == nil || !known && len(added.at) == maxAdded {
			added.at = map[addedPartition]time.Time{}
		}
		added.at[key] = now
	}
}

// sentSince is no later than when the client sent a transactional batch. Only the connection's reader may call it.
func (c *conn) sentSince(a *lane.Append) time.Time {
	c.added.mu.Lock()
	defer c.added.mu.Unlock()
	if at := c.added.at[addedPartition{a.Batch.ProducerID(), a.Partition}]; at.After(c.transactingSince) {
		return at
	}
	return c.transactingSince
}
