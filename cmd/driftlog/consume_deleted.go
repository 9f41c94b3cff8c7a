package main

import "github.com/twmb/franz-go/pkg/kgo"

// When retention or a trim overtakes the client, it goes on from the partition's new start and says nothing. This file names what it skipped.

// A progress is how far the command has got in one partition.
type progress struct {
	// next is the first offset that is wanted, and has been neither read nor reported as deleted.
	next int64
	// start is the partition's, when it was last looked up.
	start int64
	// elsewhere says that the group has not given the partition to this member.
	elsewhere bool
}

// skipTo warns if reading must go on at a later offset than the next. The lock is held.
func (c *consumer) skipTo(at topicPartition, offset int64) {
	if p := c.progress[at]; p != nil && !p.elsewhere && p.next < offset {
		c.Warn("offsets %d to %d in partition %d of topic %q were deleted before they were read", p.next, offset-1, at.partition, at.topic)
		p.next = offset
	}
}

// advanceTo notes that no offset before this one is wanted any more. The lock is held.
func (c *consumer) advanceTo(at topicPartition, offset int64) *progress {
	if c.progress[at] == nil {
		c.progress[at] = new(progress)
	}
	p := c.progress[at]
	p.next = max(p.next, offset)
	return p
}

// noteFetches goes by each partition's start, since compaction and aborted transactions leave gaps in the offsets too.
func (c *consumer) noteFetches(fetches kgo.Fetches) {
	c.mu.Lock()
	defer c.mu.Unlock()
	fetches.EachPartition(func(p kgo.FetchTopicPartition) {
		if at := (topicPartition{p.Topic, p.Partition}); len(p.Records) > 0 {
			c.skipTo(at, min(p.LogStartOffset, p.Records[0].Offset))
			c.advanceTo(at, p.Records[len(p.Records)-1].Offset+1)
		}
	})
}

// noteQuiet covers the partitions that have been emptied, from which no fetch brings anything.
func (c *consumer) noteQuiet() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for at, p := range c.progress {
		c.skipTo(at, p.start)
	}
}
