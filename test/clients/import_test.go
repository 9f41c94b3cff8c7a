//go:build clients

package clients

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
)

// Each shape has a letter for each batch of an imported partition: an event, an event after a gap, a spacer, and the longest spacer.
// The group has committed at the stars, and the partition starts at the bar.
var importedShapes = []string{"LLs|eg", "esege", "eses", "s", "e*se", "e*g", "e*s", "eLe"}

// Once the client has read what was imported, it is sent a new event. It gets that only if its position has come to the end.
func TestConsumersReadAcrossAnImportsGaps(t *testing.T) {
	forEachClient(t, anyClient, func(t *testing.T, client Client) {
		r := newRig(t, len(importedShapes))
		r.configure(map[string]string{"import.lock": "true"})
		producer := r.connect(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()))
		var left []Report
		for partition, shape := range importedShapes {
			left = append(left, r.importShape(producer, int32(partition), shape)...)
		}
		r.configure(map[string]string{"import.lock": "false"})

		consumer := r.startConsumer(client, nil)
		r.waitForEqualShares(consumer)
		r.waitToRead(left, consumer)
		for partition := range int32(r.partitions) {
			left = append(left, r.sendShape(producer, partition, gapShape{events: "v"})...)
		}
		r.waitToRead(left, consumer)
		r.waitFor("the group to commit everything", r.committedToEnd)
		consumer.stopped = true
		r.must(consumer.Stop())
		// kafka-go takes any marker for an event, from Kafka too.
		events := slices.DeleteFunc(consumer.all(Event), func(e Report) bool { return client.Name == "kafka-go" && e.Key == "\x00\x00\x00\x01" })
		if read, failures := len(events), consumer.all(Failure); read != len(left) || len(failures) > 0 {
			r.Errorf("%d events were read of %d, with the errors %+v", read, len(left), failures)
		}
	})
}

// importShape returns the events that the group is to be given.
func (r *rig) importShape(client *kgo.Client, partition int32, shape string) (left []Report) {
	const gap = 300
	var end int64
	var batches []kmsg.ProduceRequestTopicPartition
	var start, position kadm.Offsets
	for _, kind := range shape {
		b := batch.Spacer(end, end+gap, -1)
		switch kind {
		case '|':
			start.AddOffset(r.name, partition, end, -1)
			continue
		case '*':
			position.AddOffset(r.name, partition, end+gap/2, -1)
			left = nil
			continue
		case 'L':
			b = batch.Spacer(end, end+batch.MaxSpan, -1)
		case 'e', 'g':
			offset, key := end, fmt.Sprintf("key-%d-%d", partition, end)
			if kind == 'g' {
				offset += gap
			}
			event := batchtest.Seal(batchtest.Draft(kmsg.Record{Key: []byte(key), Value: []byte(Load{ValueBytes: valueBytes}.Value(key))}))
			event.Place(offset, 0)
			var err error
			b, err = batch.Position(event, end)
			r.must(err)
			left = append(left, Report{Key: key, Partition: partition, Offset: offset})
		}
		batches, end = append(batches, kmsg.ProduceRequestTopicPartition{Partition: partition, Records: b}), b.NextOffset()
	}
	r.waitFor("the partition to be imported", func() bool {
		metadata, err := r.admin.Metadata(r.ctx, r.name)
		r.must(err)
		request, topic := kmsg.NewPtrProduceRequest(), metadata.Topics[r.name]
		request.Topics = []kmsg.ProduceRequestTopic{{Topic: r.name, TopicID: topic.ID, Partitions: batches}}
		_, _ = request.RequestWith(r.ctx, client.Broker(int(topic.Partitions[partition].Leader))) // the end shows what became of it
		ends, _ := r.admin.ListEndOffsets(r.ctx, r.name)
		return ends[r.name][partition].Offset == end
	})
	if len(start) > 0 {
		deleted, err := r.admin.DeleteRecords(r.ctx, start)
		r.must(err)
		r.must(deleted.Error())
	}
	if len(position) > 0 {
		r.must(r.admin.CommitAllOffsets(r.ctx, r.name, position))
	}
	return left
}
