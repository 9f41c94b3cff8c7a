package keyed_test

import (
	"fmt"
	"hash/fnv"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/keyed"
)

func TestAKeyIsLookedForWhereEachStockPartitionerPutsIt(t *testing.T) {
	// Kafka's murmur2 of "foobar" is -790332482, and the CRC-32 of "123456789" is the standard's check value.
	for key, want := range map[string]int32{"foobar": (-790332482 & 0x7fffffff) % 1000, "123456789": 0xCBF43926 % 1000} {
		if got := keyed.Partitions([]byte(key), 1000); len(got) > 3 || !slices.Contains(got, want) {
			t.Errorf("%s is looked for in %v, which should be three at most, and have %d", key, got, want)
		}
	}
	sarama := kgo.StickyKeyPartitioner(kgo.SaramaCompatHasher(func(key []byte) uint32 {
		hash := fnv.New32a()
		hash.Write(key)
		return hash.Sum32()
	})).ForTopic("")
	for i := range 100 {
		key := fmt.Append(nil, "card-", i)
		if got, want := keyed.Partitions(key, 77), sarama.Partition(&kgo.Record{Key: key}, 77); !slices.Contains(got, int32(want)) {
			t.Errorf("%s is looked for in %v, and Sarama puts it in %d", key, got, want)
		}
	}
	if got := keyed.Partitions(nil, 3); len(got) != 3 {
		t.Errorf("no key is looked for in %v", got)
	}
}
