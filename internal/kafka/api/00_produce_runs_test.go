package api

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/lane"
)

// offer reports whether a batch reaches its lane, where it gets the outcome. One that does not must be told to come again.
func (s *testServer) offer(c *rawClient, sequence int32, outcome error) (reached bool) {
	s.t.Helper()
	req := produceRequest(13, "events", sequenced(sequence))
	s.fake.change(func() { s.fake.holding = true })
	c.send(req)
	time.Sleep(time.Millisecond)
	if reached = s.fake.heldAppends() == 1; reached {
		s.decide(sequence, outcome, false)
	}
	if code := c.produced(req)[0].ErrorCode; !reached && code != compat.CodeRetry {
		s.t.Errorf("batch %d is refused with %d", sequence, code)
	} else if reached && outcome == nil {
		expectCode(s.t, sequence, code, kerr.DuplicateSequenceNumber) // a lone ack
	}
	return reached
}

func TestLibrdkafkaGetsNoAckForABatchThatMayHaveOvertakenAnother(t *testing.T) {
	type step struct {
		sequence int32
		outcome  error
		reaches  bool
	}
	for name, steps := range map[string][]step{
		"a producer's first":          {{0, nil, true}, {1, nil, true}},
		"a move":                      {{5, nil, false}, {6, nil, false}, {5, nil, true}, {6, nil, true}, {7, nil, true}},
		"one has overtaken":           {{5, nil, false}, {4, nil, true}, {5, nil, true}},
		"one is skipped":              {{0, nil, true}, {2, nil, false}, {1, nil, true}, {2, nil, true}},
		"the first went elsewhere":    {{5, nil, false}, {6, nil, false}, {6, nil, false}, {6, nil, true}},
		"a failed one comes again":    {{0, nil, true}, {1, lane.ErrExpired, true}, {2, nil, false}, {1, nil, true}, {2, nil, true}},
		"a failed one went elsewhere": {{0, lane.ErrExpired, true}, {1, nil, false}, {1, nil, false}, {1, nil, true}},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			c := s.dialNamed("librdkafka")
			for i, step := range steps {
				if s.offer(c, step.sequence, step.outcome) != step.reaches {
					t.Errorf("%s: at step %d, batch %d reaches its lane: %t", name, i, step.sequence, !step.reaches)
				}
			}
			s.fake.stopHolding()
			s.dialNamed("apache-kafka-java").append(sequenced(100)) // another client is not refused
		})
	}
}

// It counts REQUEST_TIMED_OUT against its retries, and would fail the batch when those are used up.
func TestLibrdkafkasRunUsesNoneOfItsRetries(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialNamed("librdkafka")
		s.fake.change(func() { s.fake.faults[events(0)] = lane.ErrExpired })
		for round := range 3 {
			for sequence := int32(5); sequence < 8; sequence++ {
				got := c.produce(produceRequest(13, "events", sequenced(sequence)))[0]
				expectCode(t, sequence, got.ErrorCode, kerr.NotLeaderForPartition)
				if begins := *got.ErrorMessage == compat.ErrBeginsRun.Message; begins != (round == 0) {
					t.Errorf("in round %d, batch %d is told %q", round, sequence, *got.ErrorMessage)
				}
			}
		}
	})
}

// librdkafka keeps its doubt of a batch through this refusal, and its epoch and sequence too.
func TestTheRetryOfAStoredBatchIsRefusedOnlyForThatAttempt(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		lost := s.dialNamed("librdkafka")
		s.offer(lost, 0, nil)
		s.offer(lost, 1, nil) // the client never reads this ack
		c := s.dialNamed("librdkafka")
		got := c.produce(produceRequest(13, "events", sequenced(1)))[0]
		if believed := beliefOf([2]string{"librdkafka"}, got.ErrorCode); believed != notThisTime {
			t.Errorf("it believes %q", believed)
		}
		if !s.offer(c, 1, nil) {
			t.Error("its next try does not reach the lane, which knows its offset")
		}
	})
}

func TestLibrdkafkaGetsOnThoughNoConnectionCarriesTwoRequests(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		for i, reaches := range []bool{false, true, true} {
			if s.offer(s.dialNamed("librdkafka"), 5, nil) != reaches {
				t.Errorf("try %d reaches its lane: %t", i, !reaches)
			}
		}
	})
}

// Otherwise it would never be told of a true gap, nor get into a partition that has forgotten it.
func TestLibrdkafkaInsistsThoughTheBatchesBehindAreRefused(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialNamed("librdkafka")
		s.offer(c, 5, nil)
		s.offer(c, 5, lane.ErrMidstream)
		s.offer(c, 6, lane.ErrMidstream)
		c.send(produceRequest(13, "events", sequenced(5)))
		s.eventually("it is with the lanes", func() bool { return s.fake.heldAppends() == 1 })
		s.fake.change(func() {
			if !s.fake.held[0].Repeated {
				t.Error("its oldest batch does not count as repeated")
			}
		})
	})
}

func sequencedInTransaction(sequence int32) *kmsg.ProduceRequest {
	draft := batchtest.Draft(batchtest.Events([]byte("x"))...)
	draft.Attributes, draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 0x10, 8, 0, sequence
	req := produceRequest(11, "events", batchtest.Seal(draft))
	req.TransactionID = kmsg.StringPtr("ledger")
	return req
}

func TestLibrdkafkaInsistsInATransactionThoughTheBatchesBehindAreRefused(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialNamed("librdkafka")
		s.fake.change(func() { s.fake.holding = true })
		for i, outcome := range []error{lane.ErrOvertaking, lane.ErrNotFirst} {
			req := sequencedInTransaction(5 + int32(i))
			c.send(req)
			s.decide(5+int32(i), outcome, false)
			c.produced(req)
		}
		c.send(sequencedInTransaction(5))
		s.eventually("it is with the lanes", func() bool { return s.fake.heldAppends() == 1 })
		s.fake.change(func() {
			if !s.fake.held[0].Repeated {
				t.Error("its oldest batch does not count as repeated")
			}
		})
	})
}

func TestOnlyTheOwnerRefusesATransactionsBatchThatMayHaveOvertakenAnother(t *testing.T) {
	type step struct {
		sequence  int32
		onlyFirst bool
		outcome   error
	}
	for name, steps := range map[string][]step{
		"a producer's first":       {{0, false, nil}, {1, false, nil}},
		"a transaction's first":    {{5, false, nil}, {6, false, nil}},
		"a move":                   {{5, false, lane.ErrExpired}, {6, true, lane.ErrNotFirst}, {5, false, nil}, {6, false, nil}},
		"one has overtaken":        {{5, false, lane.ErrExpired}, {4, false, nil}, {5, false, nil}},
		"the first went elsewhere": {{5, false, lane.ErrExpired}, {6, true, lane.ErrNotFirst}, {6, false, nil}},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			c := s.dialNamed("librdkafka")
			s.fake.change(func() { s.fake.holding = true })
			for i, step := range steps {
				req := sequencedInTransaction(step.sequence)
				c.send(req)
				s.eventually("it is with the lanes", func() bool { return s.fake.heldAppends() == 1 })
				s.fake.change(func() {
					if s.fake.held[0].OnlyFirst != step.onlyFirst {
						t.Errorf("%s: at step %d, batch %d must be its part's first: %t", name, i, step.sequence, !step.onlyFirst)
					}
				})
				s.decide(step.sequence, step.outcome, false)
				if code := c.produced(req)[0].ErrorCode; step.outcome == nil && code != compat.CodeLoneAck || step.outcome != nil && code != compat.CodeRetry {
					t.Errorf("%s: at step %d, batch %d gets %d", name, i, step.sequence, code)
				}
			}
		})
	}
}

// If it were aborting, it would neither send a refused batch again nor drop it.
func TestATransactionThatGetsLoneAcksIsRefusedNothingForAMove(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialAs("librdkafka", "2.16.2")
		s.fake.change(func() { s.fake.holding = true })
		for _, step := range []struct {
			sequence  int32
			onlyFirst bool
			outcome   error
			want      *kerr.Error
		}{
			{5, false, nil, kerr.DuplicateSequenceNumber},
			{6, false, lane.ErrNotOwner, kerr.NotLeaderForPartition},
			{7, true, lane.ErrNotFirst, kerr.NotLeaderForPartition}, // it is behind an error
			{6, false, nil, kerr.DuplicateSequenceNumber},
		} {
			req := sequencedInTransaction(step.sequence)
			c.send(req)
			synctest.Wait()
			s.fake.change(func() {
				if s.fake.held[0].OnlyFirst != step.onlyFirst {
					t.Errorf("batch %d must be its part's first: %t", step.sequence, !step.onlyFirst)
				}
			})
			s.decide(step.sequence, step.outcome, false)
			expectCode(t, step.sequence, c.produced(req)[0].ErrorCode, step.want)
		}
	})
}

// A node has acknowledged batch 4 in each story, and the client has missed that. An ack of batch 5 with no error would speak for both.
func TestLibrdkafkaCanInferNoAck(t *testing.T) {
	plain := func(sequence int32) *kmsg.ProduceRequest { return produceRequest(13, "events", sequenced(sequence)) }
	try := func(s *testServer, c *rawClient, req *kmsg.ProduceRequest, sequence int32, outcome error) kmsg.ProduceResponseTopicPartition {
		c.send(req)
		if synctest.Wait(); s.fake.heldAppends() > 0 {
			s.decide(sequence, outcome, false)
		}
		return c.produced(req)[0]
	}
	for name, story := range map[string]func(s *testServer, c *rawClient) (fifth *kmsg.ProduceRequest){
		"it overtakes twice": func(s *testServer, c *rawClient) *kmsg.ProduceRequest {
			try(s, c, plain(5), 5, nil)
			return plain(5)
		},
		"it overtakes twice in a transaction": func(s *testServer, c *rawClient) *kmsg.ProduceRequest {
			try(s, c, sequencedInTransaction(5), 5, lane.ErrNotFirst)
			return sequencedInTransaction(5)
		},
		"the client ignores an ack that comes late": func(s *testServer, c *rawClient) *kmsg.ProduceRequest {
			for sequence := range int32(5) {
				try(s, c, plain(sequence), sequence, nil)
			}
			return plain(5)
		},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			s.fake.change(func() { s.fake.holding = true })
			c := s.dialAs("librdkafka", "2.16.1")
			if got := try(s, c, story(s, c), 5, nil); got.ErrorCode != kerr.DuplicateSequenceNumber.Code || got.BaseOffset != 5 || got.ErrorMessage != nil {
				t.Errorf("%s: batch 5 gets %+v", name, got)
			}
		})
	}
}

// The client has timed out on batch 4 and ignored its ack, so it takes an ack of batch 5 with no error for both.
func TestLibrdkafkaCanInferNoAckUnderAnyVersion(t *testing.T) {
	for _, software := range [][2]string{{"librdkafka", "2.17.0"}, {"librdkafka", "99.0.0"}, {"librdkafka", "nightly"}} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			c := s.dialAs(software[0], software[1])
			for sequence := range int32(5) {
				c.produce(produceRequest(13, "events", sequenced(sequence)))
			}
			got := ask[*kmsg.ProduceResponse](c, produceRequest(13, "events", sequenced(5))).Topics[0].Partitions[0]
			if got.BaseOffset != 5 || got.ErrorCode != 0 && got.ErrorCode != kerr.DuplicateSequenceNumber.Code {
				t.Errorf("as %v, batch 5 gets %+v", software, got)
			} else if got.ErrorCode == 0 {
				t.Errorf("as %v, its ack speaks for batch 4 too", software)
			}
		})
	}
}

// Without idempotence it would give that code to the application.
func TestOnlyIdempotentLibrdkafkaGetsALoneAck(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.dialAs("librdkafka", "2.16.1").append(eventOf(1))
		s.dialAs("apache-kafka-java", "4.4.0").append(sequenced(0))
		s.dialAs("kgo", "v1.22.4").append(sequenced(0))
	})
}
