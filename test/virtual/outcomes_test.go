//go:build synctests

package virtual_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/batch/batchtest"
	"driftlog/test/known"
	"driftlog/test/virtual"
)

// A scriptedPayer sends one request at a time, in the protocol before KIP-890.
type scriptedPayer struct {
	virtual.Client
	t       *testing.T
	cluster *virtual.Cluster
	id      int64
	epoch   int16

	eventBytes int
	damages    bool
}

func startPayer(t *testing.T, c *virtual.Cluster) *scriptedPayer {
	c.Start(3)
	c.CreateTopic("payments", 2)
	p := &scriptedPayer{Client: c.Client(kgo.MaxVersions(kversion.V3_6_0())), t: t, cluster: c}
	p.init()
	return p
}

// withAndWithoutRestarts gives a story what may replace every owner.
func withAndWithoutRestarts(t *testing.T, story func(p *scriptedPayer, mayRestart func())) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts-", restarts), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				story(startPayer(t, c), func() {
					if restarts {
						faults["kill-all"](c, nil)
						time.Sleep(10 * time.Second)
					}
				})
			})
		})
	}
}

// want repeats a request until its answer is final.
func (p *scriptedPayer) want(what string, want error, ask func() (code func() int16, _ error)) {
	p.t.Helper()
	var got error
	p.cluster.Await(what, func() bool {
		code, err := ask()
		if err == nil {
			got = kerr.ErrorForCode(code())
		}
		return err == nil && !kerr.IsRetriable(got)
	})
	if got != want {
		p.t.Fatalf("%s gets %v, want %v", what, got, want)
	}
}

func (p *scriptedPayer) init() {
	p.want("InitProducerId", nil, func() (func() int16, error) {
		r, err := (&kmsg.InitProducerIDRequest{TransactionalID: new("payer"), TransactionTimeoutMillis: 600_000, ProducerID: -1, ProducerEpoch: -1}).RequestWith(p.t.Context(), p)
		return func() int16 { p.id, p.epoch = r.ProducerID, r.ProducerEpoch; return r.ErrorCode }, err
	})
}

func (p *scriptedPayer) add(partitions ...int32) {
	p.want("AddPartitionsToTxn", nil, func() (func() int16, error) {
		r, err := (&kmsg.AddPartitionsToTxnRequest{
			TransactionalID: "payer", ProducerID: p.id, ProducerEpoch: p.epoch, Topics: []kmsg.AddPartitionsToTxnRequestTopic{{Topic: "payments", Partitions: partitions}},
		}).RequestWith(p.t.Context(), p)
		return func() int16 { return r.Topics[0].Partitions[0].ErrorCode }, err
	})
}

func (p *scriptedPayer) write(partition, sequence int32, want error) {
	p.t.Helper()
	p.want("Produce", want, func() (func() int16, error) { return p.produce(partition, sequence) })
}

func (p *scriptedPayer) produce(partition, sequence int32) (code func() int16, _ error) {
	const transactionalFlag = 0x10
	b := batchtest.Draft(kmsg.Record{Value: make([]byte, p.eventBytes)})
	b.Attributes, b.ProducerID, b.ProducerEpoch, b.FirstSequence = transactionalFlag, p.id, p.epoch, sequence
	records := batchtest.Seal(b)
	if p.damages {
		records[len(records)-1]++
	}
	topics, err := p.Admin().ListTopics(p.t.Context(), "payments")
	if err != nil {
		return nil, err
	}
	r, err := (&kmsg.ProduceRequest{TransactionID: new("payer"), Acks: -1, TimeoutMillis: 10_000, Topics: []kmsg.ProduceRequestTopic{{
		Topic: "payments", Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: partition, Records: records}},
	}}}).RequestWith(p.t.Context(), p.Broker(int(topics["payments"].Partitions[partition].Leader)))
	return func() int16 { return r.Topics[0].Partitions[0].ErrorCode }, err
}

func (p *scriptedPayer) sendOffset(want error) {
	p.t.Helper()
	p.want("TxnOffsetCommit", want, func() (func() int16, error) {
		r, err := (&kmsg.TxnOffsetCommitRequest{
			TransactionalID: "payer", ProducerID: p.id, ProducerEpoch: p.epoch, Group: "readers", Generation: -1,
			Topics: []kmsg.TxnOffsetCommitRequestTopic{{Topic: "payments", Partitions: []kmsg.TxnOffsetCommitRequestTopicPartition{{Offset: 77}}}},
		}).RequestWith(p.t.Context(), p)
		return func() int16 { return r.Topics[0].Partitions[0].ErrorCode }, err
	})
}

func (p *scriptedPayer) end(how kgo.TransactionEndTry, want error) {
	p.t.Helper()
	p.want("EndTxn", want, func() (func() int16, error) {
		r, err := (&kmsg.EndTxnRequest{TransactionalID: "payer", ProducerID: p.id, ProducerEpoch: p.epoch, Commit: bool(how)}).RequestWith(p.t.Context(), p)
		return func() int16 { return r.ErrorCode }, err
	})
}

func (p *scriptedPayer) wantEmpty(partition int32) {
	p.t.Helper()
	time.Sleep(time.Second)
	ends, err := p.Admin().ListEndOffsets(p.t.Context(), "payments")
	if end, found := ends.Lookup("payments", partition); err != nil || !found || end.Err != nil || end.Offset != 0 {
		p.t.Errorf("the partition ends at %+v: %v", end, err)
	}
}

func TestACommittedTransactionCannotBeAbortedAndAnEmptyOneCan(t *testing.T) {
	withAndWithoutRestarts(t, func(p *scriptedPayer, mayRestart func()) {
		p.add(0)
		p.write(0, 0, nil)
		p.end(kgo.TryCommit, nil)
		mayRestart()
		p.end(kgo.TryAbort, kerr.InvalidTxnState)
		p.add(0)
		mayRestart()
		p.end(kgo.TryAbort, nil)
	})
}

func TestARequestThatWasGivenUpBeforeACommitJoinsNoLaterTransaction(t *testing.T) {
	withAndWithoutRestarts(t, func(p *scriptedPayer, mayRestart func()) {
		p.add(0, 1)
		p.write(0, 0, nil)
		p.end(kgo.TryCommit, nil)
		p.add(0)
		mayRestart()
		p.write(0, 1, nil)
		late := *p // of a client that would abort by itself, if it had not given the batch up
		late.Client = p.cluster.Client(kgo.MaxVersions(kversion.V3_6_0()), kgo.SoftwareNameAndVersion("sarama", "v1.46.0"))
		late.write(1, 0, kerr.UnknownProducerID)
		p.sendOffset(kerr.UnknownProducerID)
		p.end(kgo.TryCommit, nil)
		p.wantEmpty(1)
	})
}

func TestABatchThatIsRefusedAfterItsAbortOrItsEpochIsNotStored(t *testing.T) {
	withAndWithoutRestarts(t, func(p *scriptedPayer, mayRestart func()) {
		p.add(0)
		p.end(kgo.TryAbort, nil)
		mayRestart()
		p.write(0, 0, kerr.UnknownProducerID)
		p.wantEmpty(0)

		p.add(1)
		fenced := *p
		p.init()
		mayRestart()
		fenced.write(1, 0, kerr.UnknownProducerID)
		p.wantEmpty(1)
	})
}

func TestALaterBatchThatWasGivenUpBeforeACommitJoinsNoLaterTransaction(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		known.Expect(t, "late-after-a-commit")
		p := startPayer(t, c)
		p.add(0)
		p.write(0, 0, nil)
		abandoned := *p
		p.Client = c.Client(kgo.MaxVersions(kversion.V3_6_0()))
		p.end(kgo.TryCommit, nil)
		p.add(0)
		if code, err := abandoned.produce(0, 1); err == nil && code() == 0 {
			known.Shows(t, "late-after-a-commit", "the batch is acknowledged")
		}
	})
}
