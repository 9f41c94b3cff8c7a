package catalog

import (
	"errors"

	"driftlog/internal/batch"
	"driftlog/internal/format"
)

// CompressionType names a setting of a topic, and the cluster's default for it. A codec there stores a third of the bytes of one-event
// batches. The default is Kafka's all the same, since not every consumer has every codec: see journal/merged-batches.md.
const CompressionType = "compression.type"

// A Compression is a value of compression.type.
type Compression struct {
	// Recompress stores every batch in Codec, whatever its producer used.
	Recompress bool
	Codec      batch.Codec
}

// codecs has the values of compression.type, but for "producer".
var codecs = map[string]batch.Codec{
	"uncompressed": batch.Uncompressed, "gzip": batch.Gzip, "snappy": batch.Snappy, "lz4": batch.LZ4, "zstd": batch.Zstd,
}

func (c *Compression) parse(value string) error {
	if c.Codec, c.Recompress = codecs[value]; !c.Recompress && value != "producer" {
		return errors.New("want producer, uncompressed, gzip, snappy, lz4 or zstd")
	}
	return nil
}

// CompressionOf is the topic's own compression.type, or else the cluster's, and how its small batches are merged.
// Those of a compacted topic are not: a pass would have to open them all again.
func (s ClusterSettings) CompressionOf(topic *Topic) (Compression, batch.Merging) {
	c := topic.Settings.Compression
	if s.Compression.Recompress && topic.Overrides[CompressionType] == "" {
		c = s.Compression
	}
	if c.Codec == batch.Uncompressed || !s.Merges || topic.Settings.Cleaning.On {
		return c, batch.Merging{}
	}
	return c, batch.Merging{Codec: c.Codec, Level: topic.Settings.Levels[c.Codec], MaxBytes: topic.Settings.MaxBatchBytes}
}

// Merging is the zero value for a topic that is not known.
func (s *Snapshot) Merging(id format.TopicID) (m batch.Merging) {
	if topic := s.byID[id]; topic != nil {
		_, m = s.ClusterSettings().CompressionOf(topic)
	}
	return m
}
