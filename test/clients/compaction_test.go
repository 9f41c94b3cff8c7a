//go:build clients

package clients

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A gapShape is what one partition is sent: values that stay, values that a later one supersedes, and tombstones, which go.
type gapShape struct {
	name string
	// events has a letter for each: v, s or t.
	events string
	// position is where the group has committed, or -1.
	position int64
	// aborts has an aborted transaction follow them.
	aborts bool
}

var gapShapes = []gapShape{
	{"gaps before and between events", "sssvssvvtttv", -1, false},
	{"a position in a gap", "vsssssvsv", 3, false},
	{"nothing but a marker after the last event", "vsvttt", -1, true},
	{"nothing but a marker", "sstttt", -1, true},
	{"a position in the gap before a marker", "vvtttttt", 4, true},
}

var producerCodecs = map[string]kgo.CompressionCodec{
	"none": kgo.NoCompression(), "gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(), "lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression(),
}

// Each shape is sent in each codec that the client has, and one more partition has a base of many batches. Once the client has
// read what is left, it is sent an event that no pass touches. It gets that only if its position has come to the end of the base.
func TestConsumersReadAcrossGapsAndReachTheEnd(t *testing.T) {
	forEachClient(t, anyClient, func(t *testing.T, client Client) {
		codecs := append([]string{"none"}, client.Codecs...)
		r := newRig(t, len(gapShapes)*len(codecs)+1)
		var left []Report
		var aborted []*kgo.Record
		positions := kadm.Offsets{}
		for i, codec := range codecs {
			producer := r.connect(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(producerCodecs[codec]))
			for j, shape := range gapShapes {
				partition := int32(i*len(gapShapes) + j)
				left = append(left, r.sendShape(producer, partition, shape)...)
				for i := 0; i < 100 && shape.aborts; i++ {
					aborted = append(aborted, &kgo.Record{Topic: r.name, Partition: partition, Key: []byte("key-0-of-6"), Value: []byte("aborted")})
				}
				if shape.position >= 0 {
					positions.AddOffset(r.name, partition, shape.position, -1)
				}
			}
		}
		producer := r.connect(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()))
		left = append(left, r.sendShape(producer, int32(r.partitions-1), gapShape{events: string(slices.Repeat([]byte("tsv"), 8000)), position: -1})...)
		transactor := r.connect(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.TransactionalID(r.name))
		r.must(transactor.BeginTransaction())
		r.must(transactor.ProduceSync(r.ctx, aborted...).FirstErr())
		r.must(transactor.EndTransaction(r.ctx, kgo.TryAbort))
		r.must(r.admin.CommitAllOffsets(r.ctx, r.name, positions))
		r.configure(map[string]string{"cleanup.policy": "compact", "max.compaction.lag.ms": "1", "delete.retention.ms": "0"})
		r.waitFor("every tombstone to go", func() bool { return !r.hasTombstones() })
		r.configure(map[string]string{"cleanup.policy": "delete"})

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
		events := slices.DeleteFunc(consumer.all(Event), func(e Report) bool { return client.Name == "kafka-go" && e.Key == "\x00\x00\x00\x00" })
		if read, failures := len(events), consumer.all(Failure); read != len(left) || len(failures) > 0 {
			r.Errorf("%d events were read of %d, with the errors %+v", read, len(left), failures)
		}
	})
}

// sendShape returns the events that a reader from its position is to be given.
func (r *rig) sendShape(producer *kgo.Client, partition int32, shape gapShape) (left []Report) {
	records, key := make([]*kgo.Record, len(shape.events)), ""
	for i, kind := range slices.Backward([]byte(shape.events)) {
		if kind != 's' {
			key = fmt.Sprintf("key-%d-of-%d", i, len(records))
		}
		if records[i] = (&kgo.Record{Topic: r.name, Partition: partition, Key: []byte(key)}); kind != 't' {
			records[i].Value = []byte(Load{ValueBytes: valueBytes}.Value(key))
		}
	}
	r.must(producer.ProduceSync(r.ctx, records...).FirstErr())
	for i, record := range records {
		if shape.events[i] == 'v' && record.Offset >= shape.position {
			left = append(left, Report{Key: string(record.Key), Partition: partition, Offset: record.Offset})
		}
	}
	return left
}

func (r *rig) configure(settings map[string]string) {
	var changes []kadm.AlterConfig
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		changes = append(changes, kadm.AlterConfig{Name: name, Value: new(settings[name])})
	}
	altered, err := r.admin.AlterTopicConfigs(r.ctx, changes, r.name)
	r.must(err)
	r.must(altered[0].Err)
}

// hasTombstones reads the whole topic, and is also true if any of it has yet to be cleaned.
func (r *rig) hasTombstones() bool {
	client := r.connect()
	defer client.Close()
	metadata, err := r.admin.Metadata(r.ctx, r.name)
	r.must(err)
	topic := metadata.Topics[r.name]
	for partition := range int32(r.partitions) {
		for offset, end := int64(0), int64(1); offset < end; {
			wanted := kmsg.NewFetchRequestTopicPartition()
			wanted.Partition, wanted.FetchOffset, wanted.PartitionMaxBytes = partition, offset, 1<<20
			request := kmsg.NewPtrFetchRequest()
			request.MinBytes, request.MaxWaitMillis = 1, 1000
			request.Topics = []kmsg.FetchRequestTopic{{Topic: r.name, TopicID: topic.ID, Partitions: []kmsg.FetchRequestTopicPartition{wanted}}}
			reply, err := request.RequestWith(r.ctx, client.Broker(int(topic.Partitions[partition].Leader)))
			if err != nil || len(reply.Topics) == 0 {
				return true
			}
			got, next := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: offset}, &reply.Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
			if got.Err != nil || next == offset || slices.ContainsFunc(got.Records, func(e *kgo.Record) bool { return e.Value == nil || e.ProducerID >= 0 }) {
				return true
			}
			offset, end = next, got.HighWatermark
		}
	}
	return false
}

func TestKafkasToolsMakeACompactedTopicAndShowItsSettings(t *testing.T) {
	r := newRig(t, 1)
	r.tool("TopicCommand", "--create", "--topic", "compacted", "--config", "cleanup.policy=compact", "--config", "segment.ms=100", "--config", "min.cleanable.dirty.ratio=0.01")
	r.wantMatch(r.tool("TopicCommand", "--describe", "--topic", "compacted"), `cleanup\.policy=compact\b`)
	r.wantMatch(r.tool("ConfigCommand", "--describe", "--all", "--topic", "compacted"), `delete\.retention\.ms=86400000`)
}
