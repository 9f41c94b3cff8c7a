package api

import (
	"math"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/kafka/compat"
	"driftlog/test/known"
)

var hiddenLibrdkafka = likeFranzGo{greeting: 3, software: "checkout", version: "1", clientID: "checkout", firstID: 1, hasLeaderEpoch: true}

// ackOf is the code of a stored batch's answer, on a new connection.
func (s *testServer) ackOf(client likeFranzGo, req *kmsg.ProduceRequest) int16 {
	c, send := s.dialLike(client)
	send(req)
	got := c.produced(req)[0]
	if got.BaseOffset < 0 {
		s.t.Errorf("the batch gets %+v", got)
	}
	return got.ErrorCode
}

func TestLibrdkafkaIsKnownByItsTraitsWhereItHidesItsName(t *testing.T) {
	for name, c := range map[string]struct {
		change        func(*likeFranzGo)
		timeoutMillis int32
		want          int16
	}{
		"under another name":     {func(*likeFranzGo) {}, -1, compat.CodeLoneAck},
		"before 1.4":             {func(c *likeFranzGo) { c.greeting, c.fallenBack = 0, true }, -1, compat.CodeLoneAck},
		"with Java's timeout":    {func(*likeFranzGo) {}, math.MaxInt32, 0},
		"with the others'":       {func(*likeFranzGo) {}, 0, 0},
		"counting from 0":        {func(c *likeFranzGo) { c.firstID = 0 }, -1, 0},
		"with no leader epoch":   {func(c *likeFranzGo) { c.hasLeaderEpoch = false }, -1, 0},
		"with KafkaJS's version": {func(c *likeFranzGo) { c.greeting = 2 }, -1, 0},
	} {
		client, draft := hiddenLibrdkafka, batchtest.Draft(batchtest.Events([]byte("x"))...)
		if c.change(&client); !client.hasLeaderEpoch {
			draft.PartitionLeaderEpoch = -1
		}
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			conn, send := s.dialLike(client)
			req := &kmsg.InitProducerIDRequest{TransactionTimeoutMillis: c.timeoutMillis}
			send(req)
			given := receive[*kmsg.InitProducerIDResponse](conn, req)
			draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = given.ProducerID, given.ProducerEpoch, 0
		})
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) { // another node
			if got := s.ackOf(client, produceRequest(7, "events", batchtest.Seal(draft))); got != c.want {
				t.Errorf("%s: its ack has code %d, want %d", name, got, c.want)
			}
		})
	}
}

// Its epochs are its coordinator's, so none marks it.
func TestATransactionalLibrdkafkaCanInferNoAckUnderAnyNames(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		withDefaultID := hiddenLibrdkafka
		withDefaultID.clientID = "rdkafka"
		if got := s.ackOf(withDefaultID, sequencedInTransaction(0)); got != compat.CodeLoneAck {
			t.Errorf("with the default client.id, its ack has code %d", got)
		}
		if s.ackOf(hiddenLibrdkafka, sequencedInTransaction(1)) == 0 {
			known.Shows(t, "unrecognised-librdkafka", "its ack speaks for the batch before too")
		}
	})
}
