//go:build clients

package clients

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

var codecNumbers = map[string]uint8{"gzip": 1, "snappy": 2, "lz4": 3, "zstd": 4}

// merging is one crew whose topic has the one codec that every client reads.
func merging(r *rig) { r.codec = "gzip" }

// produceToBeMerged has several producers send one event a batch, and returns the acks in the order of their offsets.
func (r *rig) produceToBeMerged(name string) (acks []Report) {
	const producers, eventsEach = 8, 20
	acked := make(chan Report, producers*eventsEach)
	load := Load{Name: name, ValueBytes: valueBytes}
	for i := range producers {
		producer := r.connect(kgo.ProducerBatchMaxBytes(512), kgo.DefaultProduceTopic(r.name))
		defer producer.Close()
		for j := range eventsEach {
			key := load.Key(i*eventsEach + j)
			producer.Produce(r.ctx, kgo.KeyStringRecord(key, load.Value(key)), func(event *kgo.Record, err error) {
				if acked <- (Report{Kind: Ack, Key: key, Offset: event.Offset}); err != nil {
					r.Error(err)
				}
			})
		}
	}
	for range cap(acked) {
		acks = append(acks, <-acked)
	}
	slices.SortFunc(acks, func(a, b Report) int { return int(a.Offset - b.Offset) })
	return acks
}

func TestEveryClientReadsMergedBatchesFromTheMiddleOfOne(t *testing.T) {
	forEachClient(t, anyClient, func(t *testing.T, client Client) {
		r := newRig(t, 1)
		var acks []Report
		// A merged batch has no producer. The consumer begins at the second event of the first one.
		from, reader := int64(-1), r.connect(kgo.ConsumeTopics(r.name))
		for _, codec := range client.Codecs {
			altered, err := r.admin.AlterTopicConfigs(r.ctx, []kadm.AlterConfig{{Name: "compression.type", Value: &codec}}, r.name)
			r.must(err)
			r.must(altered[0].Err)
			r.waitFor("a merged batch in "+codec, func() (merged bool) { // a lane that has been quiet flushes each batch by itself
				read := len(acks)
				for acks = append(acks, r.produceToBeMerged(fmt.Sprint(codec, read))...); read < len(acks); {
					fetches := reader.PollFetches(r.ctx)
					r.must(fetches.Err())
					for _, event := range fetches.Records() {
						if read++; event.ProducerID < 0 && from < 0 {
							from = event.Offset + 1
						}
						merged = merged || event.ProducerID < 0 && event.Attrs.CompressionType() == codecNumbers[codec]
					}
				}
				return merged
			})
		}
		r.must(r.admin.CommitAllOffsets(r.ctx, r.name, kadm.Offsets{r.name: {0: {Topic: r.name, At: from, LeaderEpoch: -1}}}))
		consumer := r.startConsumer(client, nil)
		r.waitToRead(acks[from:], consumer)
		if r.stop(consumer); len(consumer.all(Event)) != len(acks[from:]) {
			t.Errorf("from offset %d of %d it has read %d events", from, len(acks), len(consumer.all(Event)))
		}
	})
}
