package chaos

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"net"
	"strconv"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	sizeBytes      = 4
	maxFrameBytes  = 256 << 20
	probeFetchSize = 64 << 10
	// probeClientID marks the connections of probes, as ownClientPrefix does all of this package's.
	probeClientID = ownClientPrefix + "probe"
)

// exchange sends requests down a fresh connection, all at once, and hands over each answer as it
// comes. Unlike a client it never retries or goes elsewhere, so it hears what that node has to say.
func (s *session) exchange(ctx context.Context, address string, answered func(kmsg.Response), requests ...kmsg.Request) error {
	conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	tapped := s.tap(s.security.encrypt(conn), address, isProbe)
	if err := s.security.logIn(ctx, tapped); err != nil {
		return err
	}
	formatter := kmsg.NewRequestFormatter(kmsg.FormatterClientID(probeClientID))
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

// batchOf is a batch of one event, with no producer id.
func batchOf(event *kgo.Record) []byte {
	const lengthEnd, checksumAt, checksumEnd = 12, 17, 21
	record := kmsg.Record{Key: event.Key, Value: event.Value}
	for _, header := range event.Headers {
		record.Headers = append(record.Headers, kmsg.Header(header))
	}
	record.Length = int32(len(record.AppendTo(nil)) - 1) // less the length itself, which is one byte while 0
	batch := kmsg.RecordBatch{
		PartitionLeaderEpoch: -1, Magic: 2, ProducerID: -1, ProducerEpoch: -1, FirstSequence: -1,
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

// leaders asks one node for the address of each partition's owner. It is empty where there is none.
func (s *session) leaders(ctx context.Context, address, topic string) ([]string, error) {
	response, err := ask[*kmsg.MetadataResponse](ctx, s, address, metadataRequest(topic))
	if err != nil {
		return nil, err
	} else if len(response.Topics) != 1 {
		return nil, errors.New("metadata about other topics")
	}
	addresses := map[int32]string{}
	for _, broker := range response.Brokers {
		addresses[broker.NodeID] = hostPort(broker.Host, broker.Port)
	}
	leaders := make([]string, len(response.Topics[0].Partitions))
	for _, p := range response.Topics[0].Partitions {
		leaders[p.Partition] = addresses[p.Leader]
	}
	return leaders, kerr.ErrorForCode(response.Topics[0].ErrorCode)
}

func hostPort(host string, port int32) string { return net.JoinHostPort(host, strconv.Itoa(int(port))) }
