package chaos

import (
	"context"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/chaos/history"
)

const (
	sizeBytes      = 4
	maxFrameBytes  = 256 << 20
	probeFetchSize = 64 << 10
	// probeClientPrefix marks the connections of probes, as ownClientPrefix does all of this package's.
	probeClientPrefix = ownClientPrefix + "probe-"
)

// newProbeID makes a probe a client of its own, with a map of its own.
func newProbeID() string { return fmt.Sprint(probeClientPrefix, rand.Uint32()) }

// connect returns a connection that has logged in, and is closed when ctx ends.
func (s *session) connect(ctx context.Context, address string, watches func(client string) bool) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	tapped := s.tap(s.security.encrypt(conn), address, watches)
	return tapped, s.security.logIn(ctx, tapped)
}

// exchange sends requests down a fresh connection, all at once, and hands over each answer as it
// comes. Unlike a client it never retries or goes elsewhere, so it hears what that node has to say.
func (s *session) exchange(ctx context.Context, address string, answered func(kmsg.Response), requests ...kmsg.Request) error {
	return s.exchangeAs(ctx, newProbeID(), address, answered, requests...)
}

func (s *session) exchangeAs(ctx context.Context, client, address string, answered func(kmsg.Response), requests ...kmsg.Request) error {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	tapped, err := s.connect(ctx, address, isProbe)
	if err != nil {
		return err
	}
	formatter := kmsg.NewRequestFormatter(kmsg.FormatterClientID(client))
	for i, request := range requests {
		if _, err := tapped.Write(formatter.AppendRequest(nil, request, int32(i))); err != nil {
			return err
		}
	}
	for _, request := range requests {
		response, err := readResponse(tapped, request)
		if err != nil {
			return err
		}
		answered(response)
	}
	return nil
}

// ask is an exchange of one request.
func ask[Response kmsg.Response](ctx context.Context, s *session, address string, request kmsg.Request) (response Response, err error) {
	err = s.exchange(ctx, address, func(r kmsg.Response) { response = r.(Response) }, request)
	return response, err
}

func readResponse(conn io.Reader, request kmsg.Request) (kmsg.Response, error) {
	var size uint32
	if err := binary.Read(conn, binary.BigEndian, &size); err != nil {
		return nil, err
	} else if size > maxFrameBytes {
		return nil, fmt.Errorf("an answer of %d bytes", size)
	}
	frame := make([]byte, size)
	if _, err := io.ReadFull(conn, frame); err != nil {
		return nil, err
	}
	return decodeResponse(frame, request)
}

func decodeResponse(frame []byte, request kmsg.Request) (kmsg.Response, error) {
	response, reader := request.ResponseKind(), kbin.Reader{Src: frame}
	reader.Int32() // the correlation id
	if response.IsFlexible() {
		kmsg.SkipTags(&reader)
	}
	return response, response.ReadFrom(reader.Src)
}

// The requests below are at the last versions that name topics rather than give their ids.

func metadataRequest(topic string) *kmsg.MetadataRequest {
	return &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{{Topic: &topic}}}
}

func fetchRequest(topic string, partition int32, offset int64) *kmsg.FetchRequest {
	request, at := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	at.Partition, at.FetchOffset, at.PartitionMaxBytes = partition, offset, probeFetchSize
	request.Version, request.ReplicaID = 12, -1
	request.Topics = []kmsg.FetchRequestTopic{{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{at}}}
	return request
}

// The two ends of a partition, as ListOffsets names them.
const latest, earliest = -1, -2

func listOffsetsRequest(topic string, partitions int32, end int64) *kmsg.ListOffsetsRequest {
	asked := kmsg.ListOffsetsRequestTopic{Topic: topic}
	for p := range partitions {
		asked.Partitions = append(asked.Partitions, kmsg.ListOffsetsRequestTopicPartition{Partition: p, CurrentLeaderEpoch: -1, Timestamp: end})
	}
	return &kmsg.ListOffsetsRequest{Version: 7, ReplicaID: -1, Topics: []kmsg.ListOffsetsRequestTopic{asked}}
}

// produceRequest appends to the main topic.
func (s *session) produceRequest(timeout time.Duration, batches ...kmsg.ProduceRequestTopicPartition) *kmsg.ProduceRequest {
	topic := kmsg.ProduceRequestTopic{Topic: s.nameOf(history.Main), Partitions: batches}
	return &kmsg.ProduceRequest{Version: 12, Acks: -1, TimeoutMillis: int32(timeout.Milliseconds()), Topics: []kmsg.ProduceRequestTopic{topic}}
}

// appendTo is a request with a series' next event for each of some partitions.
func (s *session) appendTo(partitions []int32, events *series) (_ *kmsg.ProduceRequest, sent map[int32]history.EventID) {
	sent = map[int32]history.EventID{}
	var batches []kmsg.ProduceRequestTopicPartition
	for _, p := range partitions {
		id, record := events.next(history.Main)
		sent[p], batches = id, append(batches, kmsg.ProduceRequestTopicPartition{Partition: p, Records: batchOf(record)})
	}
	return s.produceRequest(probePatience, batches...), sent
}

func appended(response kmsg.Response) (partitions []kmsg.ProduceResponseTopicPartition) {
	for _, topic := range response.(*kmsg.ProduceResponse).Topics {
		partitions = append(partitions, topic.Partitions...)
	}
	return partitions
}

// A producerStamp is what makes a batch idempotent.
type producerStamp struct {
	id       int64
	epoch    int16
	sequence int32
}

// batchOf is a batch of one event, with no producer id.
func batchOf(event *kgo.Record) []byte { return producerStamp{-1, -1, -1}.batchOf(event) }

func (p producerStamp) batchOf(event *kgo.Record) []byte {
	const lengthEnd, checksumAt, checksumEnd = 12, 17, 21
	record := kmsg.Record{Key: event.Key, Value: event.Value}
	for _, header := range event.Headers {
		record.Headers = append(record.Headers, kmsg.Header(header))
	}
	record.Length = int32(len(record.AppendTo(nil)) - 1) // less the length itself, which is one byte while 0
	batch := kmsg.RecordBatch{
		PartitionLeaderEpoch: -1, Magic: 2, ProducerID: p.id, ProducerEpoch: p.epoch, FirstSequence: p.sequence,
		FirstTimestamp: event.Timestamp.UnixMilli(), MaxTimestamp: event.Timestamp.UnixMilli(),
		NumRecords: 1, Records: record.AppendTo(nil),
	}
	bytes := batch.AppendTo(nil)
	binary.BigEndian.PutUint32(bytes[lengthEnd-sizeBytes:], uint32(len(bytes)-lengthEnd))
	binary.BigEndian.PutUint32(bytes[checksumAt:], crc32.Checksum(bytes[checksumEnd:], crc32.MakeTable(crc32.Castagnoli)))
	return bytes
}

var decompressor = kgo.DefaultDecompressor()

// recordsIn decodes batches, leaving out what is before an offset.
func recordsIn(batches []byte, from int64) ([]*kgo.Record, error) {
	decoded, _ := kgo.ProcessFetchPartition(kgo.ProcessFetchPartitionOpts{Offset: from},
		&kmsg.FetchResponseTopicPartition{RecordBatches: batches}, decompressor, nil)
	return decoded.Records, decoded.Err
}

func hostPort(host string, port int32) string { return net.JoinHostPort(host, strconv.Itoa(int(port))) }
