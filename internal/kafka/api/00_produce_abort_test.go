package api

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/lane"
	"driftlog/test/known"
)

// abortsWithALostAnswer has a batch stored and its answer lost, while the application aborts. Its retry is refused, as on
// an old connection after a takeover. If the client then gives the batch up, its next transaction has the same sequence.
func abortsWithALostAnswer(t *testing.T, release string) (gaveUp bool) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		go s.groups.Run(t.Context())
		s.fake.change(func() { s.fake.holding = true })
		client := s.franz(kgo.Dialer(func(context.Context, string, string) (net.Conn, error) { return s.connect() }),
			kgo.TransactionalID("ledger"), kgo.MaxVersions(kversion.V3_9_0()), kgo.SoftwareNameAndVersion("kgo", release), kgo.DefaultProduceTopic("events"))
		if err := client.BeginTransaction(); err != nil {
			t.Fatal(err)
		}
		outcome, aborted := make(chan error, 1), make(chan error, 1)
		client.Produce(t.Context(), &kgo.Record{}, func(_ *kgo.Record, err error) { outcome <- err })
		arrives := func() { s.eventually("the batch is with the lanes", func() bool { return s.fake.heldAppends() == 1 }) }
		arrives()
		go func() { aborted <- client.AbortBufferedRecords(t.Context()) }()
		s.HangUp()
		s.decide(0, nil, false)
		arrives()
		s.decide(0, lane.ErrOldRoute, false)
		s.fake.stopHolding()
		err := <-outcome
		if gaveUp = errors.Is(err, kgo.ErrAborting); err != nil && !gaveUp {
			t.Error(err)
		}
		if err := <-aborted; err != nil {
			t.Error(err)
		}
		client.Close()
		time.Sleep(time.Minute) // for its last requests
	})
	return gaveUp
}

func TestFranzGoDoesNotFreeAStoredBatchsSequenceWhenItAbortsBeforeKIP890(t *testing.T) {
	if abortsWithALostAnswer(t, "v1.22.4") {
		t.Error("it gave the batch up")
	}
}

// The release that is linked stands for 1.18.1, which gives a batch up after any error.
func TestOldFranzGoDoesNotFreeAStoredBatchsSequenceWhenItAborts(t *testing.T) {
	if abortsWithALostAnswer(t, "v1.18.1") {
		known.Shows(t, "freed-sequence", "it gave the batch up")
	}
}

func TestATransactionBeforeKIP890IsNudgedOnceItsBatchIsInDoubt(t *testing.T) {
	for version, want := range map[int16][]*kerr.Error{
		11: {kerr.RequestTimedOut, kerr.NotLeaderForPartition, nil},
		12: {kerr.NotLeaderForPartition, nil},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			c := s.dialAs("kgo", "v1.22.4")
			s.silence(otherBroker)
			for try, code := range want {
				resp := ask[*kmsg.ProduceResponse](c, transactionalProduce(version, "ledger"))
				expectCode(t, []any{version, try}, resp.Topics[0].Partitions[0].ErrorCode, code)
				if code == kerr.NotLeaderForPartition && len(resp.Brokers) != 2 {
					t.Errorf("v%d is told of %+v, and so of no alias", version, resp.Brokers)
				}
			}
		})
	}
}

// onProduceAnswer is called before the client looks at the answer.
type onProduceAnswer func()

func (f onProduceAnswer) OnBrokerRead(_ kgo.BrokerMetadata, key int16, _ int, _, _ time.Duration, _ error) {
	if key == kmsg.Produce.Int16() {
		f()
	}
}

// abortOutlastsADeletion has the lanes refuse a batch some times, and its topic deleted just before or after the last.
func abortOutlastsADeletion(t *testing.T, refusal error, refusals int, before, reconnects bool) (ended bool) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		go s.groups.Run(t.Context())
		s.fake.change(func() { s.fake.holding = true })
		topic := s.fake.TopicByName("events").ID
		var answers atomic.Int32
		deleteAfterTheLast := onProduceAnswer(func() {
			if int(answers.Add(1)) == refusals {
				s.fake.DeleteTopic(t.Context(), topic)
			}
		})
		client := s.franz(kgo.Dialer(func(context.Context, string, string) (net.Conn, error) { return s.connect() }),
			kgo.TransactionalID("ledger"), kgo.MaxVersions(kversion.V3_9_0()), kgo.SoftwareNameAndVersion("kgo", "v1.22.4"),
			kgo.DefaultProduceTopic("events"), kgo.WithHooks(deleteAfterTheLast))
		if err := client.BeginTransaction(); err != nil {
			t.Fatal(err)
		}
		client.Produce(t.Context(), &kgo.Record{}, nil)
		for left := refusals; left > 0; left-- {
			s.eventually("the batch is with the lanes", func() bool { return s.fake.heldAppends() == 1 })
			if left == 1 && before {
				s.fake.DeleteTopic(t.Context(), topic)
			}
			s.decide(0, refusal, false)
		}
		if synctest.Wait(); reconnects {
			s.HangUp()
		}
		s.fake.stopHolding()
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		ended = client.AbortBufferedRecords(ctx) == nil
		client.Close()
		time.Sleep(time.Minute) // for its last requests
	})
	return ended
}

func TestFranzGosAbortDoesNotWaitForADeletedTopic(t *testing.T) {
	for _, c := range []struct {
		refusals int
		before   bool
	}{{1, true}, {1, false}, {2, true}, {2, false}} {
		if !abortOutlastsADeletion(t, lane.ErrNotOwner, c.refusals, c.before, false) {
			t.Errorf("%+v: the abort did not end", c)
		}
	}
}

func TestFranzGosAbortDoesNotWaitForATopicThatIsDeletedAsItReconnects(t *testing.T) {
	if !abortOutlastsADeletion(t, lane.ErrNotOwner, 1, false, true) {
		t.Error("the abort did not end")
	}
}

// The second refusal has no hint, so the client sends nothing more until Metadata has the topic.
func TestFranzGosAbortDoesNotWaitForATopicThatIsDeletedAsItAsksForMetadata(t *testing.T) {
	if !abortOutlastsADeletion(t, compat.ErrStoreSilent, 2, false, false) {
		known.Shows(t, "abort-awaits-a-deleted-topic", "the abort did not end")
	}
}
