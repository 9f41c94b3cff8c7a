package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/test/chaos/history"
)

// scanFetchBytes is small, so that a scan begins many fetches in the middle of things.
const scanFetchBytes = 256 << 10

// These keep a client to the last versions that name topics. With the first, it also keeps to the protocol from before KIP-890.
var (
	beforeKIP890 = atMost(map[kmsg.Key]int16{kmsg.OffsetFetch: 7, kmsg.Produce: 11, kmsg.TxnOffsetCommit: 4, kmsg.EndTxn: 4})
	sinceKIP890  = atMost(map[kmsg.Key]int16{kmsg.OffsetFetch: 7, kmsg.TxnOffsetCommit: 5})
)

func atMost(limits map[kmsg.Key]int16) kgo.Opt {
	versions := kversion.Stable()
	for key, version := range limits {
		versions.SetMaxKeyVersion(key.Int16(), version)
	}
	return kgo.MaxVersions(versions)
}

var codecs = map[string]kgo.CompressionCodec{
	"gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(), "lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression(),
}

// A franzClient makes by hand the requests that franz-go makes only for a group member, and a scan's fetches,
// since franz-go does not say when it has passed a gap.
type franzClient struct {
	*kgo.Client
	session      *session
	life         context.Context
	role         role
	failedAppend atomic.Pointer[error]
}

func (s *session) franz(name string, dial dialer, options ...kgo.Opt) library {
	return library{name: name, isFranz: true, open: func(life context.Context, r role) featureClient { return s.newFranz(life, r, dial, options...) }}
}

// olderFranz gives the name and the versions of the franz-go clients that do without KIP-890, unless the run has none.
func (s *session) olderFranz() (name string, versions kgo.Opt) {
	if s.uncapped {
		return "franz-go", sinceKIP890
	}
	return "franz-go-tv1", beforeKIP890
}

func (s *session) newFranz(life context.Context, r role, dial dialer, options ...kgo.Opt) *franzClient {
	all := []kgo.Opt{sinceKIP890, kgo.ProducerBatchCompression(codecs[r.codec]), kgo.RetryTimeout(patience)}
	if r.transactionalID != "" {
		all = append(all, kgo.TransactionalID(r.transactionalID), kgo.TransactionTimeout(r.timeout),
			kgo.WithLogger(kgo.BasicLogger(s.featureLog, kgo.LogLevelInfo, func() string { return fmt.Sprintf("%.3f %s ", s.Now().Seconds(), r.name) })))
	}
	client := s.newClient(life, ownClientPrefix+r.name, dial, append(all, options...)...)
	context.AfterFunc(life, client.Close)
	return &franzClient{Client: client, session: s, life: life, role: r}
}

// verdictOf marks every error as no answer, but a broker's refusal that is not to be retried.
func verdictOf(err error) error {
	if refusal, found := errors.AsType[*kerr.Error](err); err == nil || found && !refusal.Retriable && refusal != kerr.ConcurrentTransactions {
		return err
	}
	return fmt.Errorf("%w: %w", errNoAnswer, err)
}

// insist makes a request until it has an answer, as a client would.
func (c *franzClient) insist(request func() error) (err error) {
	for err = verdictOf(request()); errors.Is(err, errNoAnswer) && sleep(c.life, retryPause); {
		err = verdictOf(request())
	}
	return err
}

func (c *franzClient) init() error {
	_, _, err := c.ProducerID(c.life)
	return verdictOf(err)
}

func (c *franzClient) begin() error {
	c.failedAppend.Store(nil)
	return c.BeginTransaction()
}

func (c *franzClient) send(record *kgo.Record) {
	c.Produce(c.life, record, func(record *kgo.Record, err error) {
		if err == nil {
			c.session.stored(string(record.Headers[0].Value), record.Offset)
		} else {
			c.failedAppend.CompareAndSwap(nil, &err)
		}
	})
}

func (c *franzClient) flush() error {
	err := c.Flush(c.life)
	if failure := c.failedAppend.Load(); failure != nil {
		return *failure
	}
	return err
}

func (c *franzClient) commit() error { return verdictOf(c.EndTransaction(c.life, kgo.TryCommit)) }

func (c *franzClient) abort() error {
	return verdictOf(errors.Join(c.AbortBufferedRecords(c.life), c.EndTransaction(c.life, kgo.TryAbort)))
}

func (c *franzClient) offer(partition int32, offset int64) error {
	id, epoch, err := c.ProducerID(c.life)
	group := c.session.nameOf(history.Tellers)
	if version, _ := c.OptValue(kgo.MaxVersions).(*kversion.Versions).LookupMaxKeyVersion(kmsg.TxnOffsetCommit.Int16()); err == nil && version < 5 {
		err = c.insist(func() error {
			request := &kmsg.AddOffsetsToTxnRequest{TransactionalID: c.role.transactionalID, ProducerID: id, ProducerEpoch: epoch, Group: group}
			response, err := request.RequestWith(c.life, c)
			if err != nil {
				return err
			}
			return kerr.ErrorForCode(response.ErrorCode)
		})
	}
	if err != nil {
		return err
	}
	return c.insist(func() error {
		request := &kmsg.TxnOffsetCommitRequest{
			TransactionalID: c.role.transactionalID, ProducerID: id, ProducerEpoch: epoch, Group: group, Generation: -1,
			Topics: []kmsg.TxnOffsetCommitRequestTopic{{
				Topic:      c.session.nameOf(history.Postings),
				Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Partition: partition, Offset: offset, LeaderEpoch: -1}},
			}},
		}
		response, err := request.RequestWith(c.life, c)
		if err != nil {
			return err
		}
		return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	})
}

func (c *franzClient) committed(partition int32) (int64, error) {
	answers, err := c.session.fetchOffsets(c.life, c.Client, history.Tellers, true, partition)
	if err != nil {
		return 0, verdictOf(err)
	}
	return answers[0].Offset, verdictOf(kerr.ErrorForCode(answers[0].ErrorCode))
}

func (c *franzClient) scan(topic string, partition int32, from int64) ([]*kgo.Record, int64, error) {
	return c.scanAt(true, topic, partition, from)
}

func (c *franzClient) scanAt(committed bool, topic string, partition int32, from int64) (records []*kgo.Record, position int64, err error) {
	reading := kgo.ProcessFetchPartitionOpts{Offset: from, Topic: topic, Partition: partition}
	list, fetch := listOffsetsRequest(topic, 1, latest), fetchRequest(topic, partition, from)
	list.Topics[0].Partitions[0].Partition, fetch.MaxWaitMillis, fetch.MinBytes = partition, int32(watchInterval.Milliseconds()), 1
	if committed {
		reading.IsolationLevel, list.IsolationLevel, fetch.IsolationLevel = kgo.ReadCommitted(), 1, 1
	}
	var end int64
	err = c.insist(func() error {
		response, err := list.RequestWith(c.life, c)
		if err != nil {
			return err
		}
		end = response.Topics[0].Partitions[0].Offset
		return kerr.ErrorForCode(response.Topics[0].Partitions[0].ErrorCode)
	})
	for err == nil && reading.Offset < end {
		err = c.insist(func() error {
			answer, err := c.fetchAt(fetch, reading.Offset)
			if err != nil {
				return err
			}
			got, next := kgo.ProcessFetchPartition(reading, answer, decompressor, nil)
			if records, reading.Offset = append(records, got.Records...), next; got.Err != nil {
				return fmt.Errorf("%w: %v", kerr.InvalidRecord, got.Err) // which is not retried
			}
			return nil
		})
	}
	return records, reading.Offset, err
}

// fetchAt goes wherever Metadata leads now.
func (c *franzClient) fetchAt(fetch *kmsg.FetchRequest, offset int64) (*kmsg.FetchResponseTopicPartition, error) {
	topic := &fetch.Topics[0]
	at := &topic.Partitions[0]
	metadata, err := metadataRequest(topic.Topic).RequestWith(c.life, c)
	if err != nil {
		return nil, err
	}
	for _, p := range metadata.Topics[0].Partitions {
		if p.Partition != at.Partition {
			continue
		}
		topic.TopicID, at.FetchOffset, at.PartitionMaxBytes = metadata.Topics[0].TopicID, offset, scanFetchBytes
		response, err := fetch.RequestWith(c.life, c.Broker(int(p.Leader)))
		if err != nil {
			return nil, err
		} else if err := kerr.ErrorForCode(response.ErrorCode); err != nil {
			return nil, err
		}
		answer := &response.Topics[0].Partitions[0]
		return answer, kerr.ErrorForCode(answer.ErrorCode)
	}
	return nil, kerr.UnknownTopicOrPartition
}
