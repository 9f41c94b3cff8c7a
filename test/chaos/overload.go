package chaos

import (
	"bytes"
	"context"
	"net"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

const (
	// floodTopic has one partition. Its events are not recorded, and soon expire.
	floodTopic = "flood"
	// Each kind of rude client offers, or asks for, more than a node's memory in all.
	rudeClients, rudeRequests, rudeBytes = 40, 10, 900 << 10
	overloadLength                       = 5 * time.Second
)

// overload sets rude clients on one node while its store is slow: some flood it with appends, some
// stop in the middle of a large request, and some ask for all there is and never read.
func (t *turn) overload(m *member) {
	mend := t.spoilStore("overload", m, slowStore.faults)
	defer mend()
	ctx, cancel := context.WithTimeout(t.ctx, overloadLength)
	defer cancel()

	batch := kmsg.ProduceRequestTopicPartition{Records: batchOf(&kgo.Record{Value: make([]byte, rudeBytes), Timestamp: time.Now()})}
	produce := func(batches int) kmsg.Request {
		topic := kmsg.ProduceRequestTopic{Topic: t.nameOf(floodTopic), Partitions: slices.Repeat([]kmsg.ProduceRequestTopicPartition{batch}, batches)}
		return &kmsg.ProduceRequest{Version: 12, Acks: -1, TimeoutMillis: int32(overloadLength.Milliseconds()), Topics: []kmsg.ProduceRequestTopic{topic}}
	}
	large := frameOf(produce(rudeRequests))
	streams := [][]byte{bytes.Repeat(frameOf(produce(1)), rudeRequests), large[:len(large)-1], bytes.Repeat(frameOf(t.greedyFetch()), rudeRequests)}
	together(slices.Repeat(streams, rudeClients), func(stream []byte) { sendAndIgnore(ctx, m.KafkaAddr, stream) })
}

func (s *session) greedyFetch() kmsg.Request {
	request := fetchRequest(s.nameOf(history.Main), 0, 0)
	partitions := slices.Repeat(request.Topics[0].Partitions, mainPartitions)
	for i := range partitions {
		partitions[i].Partition, partitions[i].PartitionMaxBytes = int32(i), rudeBytes
	}
	request.Topics[0].Partitions = partitions
	return request
}

func frameOf(request kmsg.Request) []byte {
	return new(kmsg.RequestFormatter).AppendRequest(nil, request, 0)
}

// sendAndIgnore holds its connection open until ctx ends. The node may refuse it or hang up.
func sendAndIgnore(ctx context.Context, address string, stream []byte) {
	if conn, err := new(net.Dialer).DialContext(ctx, "tcp", address); err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
		_, _ = conn.Write(stream)
	}
	<-ctx.Done()
}
