// Package keyed knows where Kafka's clients put an event that has a key.
package keyed

import (
	"hash/crc32"
	"hash/fnv"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
)

// Partitions returns, in order, those of so many that a stock partitioner chooses for a key.
// It returns them all for an empty key, which librdkafka deals at random.
func Partitions(key []byte, count int32) (chosen []int32) {
	if len(key) == 0 {
		for p := range count {
			chosen = append(chosen, p)
		}
		return chosen
	}
	hash := fnv.New32a()
	hash.Write(key)
	signed := int32(hash.Sum32()) % count
	chosen = []int32{
		int32(kgo.StickyKeyPartitioner(nil).ForTopic("").Partition(&kgo.Record{Key: key}, int(count))), // murmur2: Java, franz-go, kafka-python, aiokafka and KafkaJS
		int32(crc32.ChecksumIEEE(key) % uint32(count)),                                                 // librdkafka
		max(signed, -signed), // FNV-1a: Sarama, and kafka-go's Hash
	}
	slices.Sort(chosen)
	return slices.Compact(chosen)
}
