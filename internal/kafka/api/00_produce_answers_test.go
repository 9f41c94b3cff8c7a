package api

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch"
	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/lane"
	"driftlog/internal/serve/forward"
)

// A belief is what an idempotent producer concludes from an answer, and so what it may do next.
type belief string

const (
	stored belief = "stored: it reports success"
	// It sends the same batch again. If its own timeout ends that, it never gives the sequence to another batch.
	perhaps belief = "perhaps stored"
	// It sends the same batch again, and may go to another node. This speaks of one attempt.
	notThisTime belief = "not stored by this attempt"
	// It may give the batch up, and its sequence to the next.
	notSoFar belief = "not stored by any attempt so far"
	// It fails the batch, with an error that says nothing of its fate, and goes on.
	unknowable belief = "perhaps stored, and not to be sent again"
	// It fails the batch or itself, or sends the events again in a new epoch.
	never belief = "never stored"
)

// beliefOf is from the clients' sources. Without idempotence, librdkafka also sends a batch again
// after NOT_LEADER_OR_FOLLOWER whatever its retries are, and any client may after REQUEST_TIMED_OUT.
func beliefOf(client [2]string, code int16) belief {
	switch err := kerr.ErrorForCode(code); {
	case err == nil || err == kerr.DuplicateSequenceNumber:
		return stored
	case err == kerr.RequestTimedOut:
		return perhaps
	case err == kerr.UnknownServerError:
		return unknowable
	case err != kerr.NotLeaderForPartition:
		return never
	case client == forgetfulFranzGo:
		return notSoFar
	}
	return notThisTime
}

var forgetfulFranzGo = [2]string{"kgo", "v1.21.7"}

// decide gives the first held append with a sequence its outcome.
func (s *testServer) decide(sequence int32, err error, inDoubt bool) {
	synctest.Wait()
	var a *lane.Append
	s.fake.change(func() {
		i := slices.IndexFunc(s.fake.held, func(a *lane.Append) bool { return a.Batch.BaseSequence() == sequence })
		a = s.fake.held[i]
		s.fake.held = slices.Delete(s.fake.held, i, i+1)
	})
	a.Offset, a.Err, a.InDoubt = int64(sequence), err, inDoubt
	a.Waiter.Done()
	synctest.Wait()
}

// Each outcome that an owner can give is put to each client. It is put once as the owner gave it, and once as a member has it
// after an earlier owner may have taken the batch. TestABadProduceGetsItsErrorAndStoresNothing has the batches that reach no owner.
func TestEveryAnswerToAnAppendClaimsOnlyWhatIsKnown(t *testing.T) {
	known := map[error]belief{
		nil:                      stored,
		lane.ErrDuplicate:        perhaps,
		lane.ErrResent:           unknowable,
		lane.ErrNotOwner:         notThisTime,
		lane.ErrOvertaking:       notThisTime,
		lane.ErrMidstream:        notThisTime,
		lane.ErrUnrecalled:       notThisTime,
		lane.ErrNoMoreOffsets:    notThisTime,
		lane.ErrOldRoute:         notThisTime,
		lane.ErrExpired:          notThisTime,
		lane.ErrUnenlisted:       notThisTime,
		lane.ErrTooManyParts:     notThisTime,
		lane.ErrNotFirst:         notThisTime,
		lane.ErrPartClosed:       notThisTime, // it is only for transactions, where it makes the producer abort
		lane.ErrOutOfOrder:       never,
		lane.ErrTooLate:          never,
		lane.ErrOldProducerEpoch: never,
		lane.ErrNotAdded:         never,
		lane.ErrPlainInPart:      never,
		lane.ErrOutOfRange:       never,
		lane.ErrNoRetry:          never,
		format.ErrTooLarge:       never,
		batch.ErrCorrupt:         never,
	}
	unknown := forward.Failure{Code: 255}.Err()
	outcomes := []error{nil, unknown}
	for code := uint8(2); !errors.Is(forward.Failure{Code: code}.Err(), unknown); code++ {
		outcomes = append(outcomes, forward.Failure{Code: code}.Err())
	}
	known[unknown] = notThisTime

	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		for _, client := range [][2]string{
			{"apache-kafka-java", "4.4.0"}, {"librdkafka", "2.16.2"}, {"kgo", "v1.22.4"}, forgetfulFranzGo, {"sarama", "v1.46.0"}, {"kafka-python", "2.2.0"}, {"other", "1"},
		} {
			for _, outcome := range outcomes {
				want, listed := known[outcome]
				if !listed {
					t.Fatalf("the table does not say what is known after %q", outcome)
				}
				for _, inDoubt := range slices.Compact([]bool{false, outcome != nil}) {
					if inDoubt || want == notThisTime && client == forgetfulFranzGo {
						want = perhaps
					}
					c, b := s.dialAs(client[0], client[1]), sequenced(0)
					if outcome == lane.ErrNoRetry {
						b = oversized()
					}
					req := produceRequest(13, "events", b)
					c.send(req)
					s.decide(0, outcome, inDoubt)
					got := c.produced(req)[0]
					if believed := beliefOf(client, got.ErrorCode); believed != want || (believed == stored) != (got.BaseOffset >= 0) {
						t.Errorf("after %v (in doubt: %t), %s believes %q with offset %d, but what is known is %q", outcome, inDoubt, client, believed, got.BaseOffset, want)
					}
					c.Close()
				}
			}
		}
	})
}

func oversized() batch.Batch {
	draft := batchtest.Draft(batchtest.Events(make([]byte, 2<<20))...)
	draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, 0
	return batchtest.Seal(draft)
}

func TestLibrdkafkaGetsNoAckBehindAnError(t *testing.T) {
	timedOut, notLeader := kerr.RequestTimedOut, kerr.NotLeaderForPartition
	for name, story := range map[string]struct {
		software string
		decide   func(s *testServer)
		want     [3]*kerr.Error
	}{
		"the first is in doubt": {"librdkafka", func(s *testServer) {
			s.decide(0, lane.ErrNotOwner, true)
			s.decide(1, nil, false)
			s.decide(2, nil, false)
		}, [3]*kerr.Error{timedOut, timedOut, timedOut}},
		"the second is refused last": {"librdkafka", func(s *testServer) {
			s.decide(2, nil, false)
			s.decide(0, nil, false)
			s.decide(1, lane.ErrExpired, false)
		}, [3]*kerr.Error{nil, notLeader, timedOut}},
		"the first is overdue": {"librdkafka", func(s *testServer) {
			s.decide(1, nil, false)
			s.decide(2, nil, false)
		}, [3]*kerr.Error{timedOut, timedOut, timedOut}},
		"all are stored, and the last is known first": {"librdkafka", func(s *testServer) {
			s.decide(2, nil, false)
			s.decide(1, nil, false)
			s.decide(0, nil, false)
		}, [3]*kerr.Error{}},
		"another client": {"apache-kafka-java", func(s *testServer) {
			s.decide(0, lane.ErrNotOwner, true)
			s.decide(1, nil, false)
			s.decide(2, nil, false)
		}, [3]*kerr.Error{timedOut, nil, nil}},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			s.fake.change(func() { s.fake.holding = true })
			c := s.dialNamed(story.software)
			var requests []*kmsg.ProduceRequest
			for sequence := range int32(3) {
				requests = append(requests, produceRequest(13, "events", sequenced(sequence)))
				c.send(requests[sequence])
			}
			story.decide(s)
			for i, req := range requests {
				expectCode(t, name, c.produced(req)[0].ErrorCode, cmp.Or(story.want[i], ackOf[story.software]))
			}
			s.fake.stopHolding()
			for _, again := range requests {
				expectCode(t, name+", sent again", c.produce(again)[0].ErrorCode, ackOf[story.software])
			}
		})
	}
}

// The first try of each batch may have been stored by way of a connection that broke.
func TestFranzGoIsRefusedOnlyABatchThatItKnowsToBeInDoubt(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		c := s.dialAs(forgetfulFranzGo[0], forgetfulFranzGo[1])
		first, second := produceRequest(13, "events", sequenced(0)), produceRequest(13, "events", sequenced(1))
		c.send(first)
		c.send(second)
		s.decide(1, lane.ErrExpired, false)
		s.decide(0, lane.ErrExpired, false)
		expectCode(t, "the first", c.produced(first)[0].ErrorCode, kerr.RequestTimedOut)
		expectCode(t, "the second, whose answer the client ignores", c.produced(second)[0].ErrorCode, kerr.RequestTimedOut)
		for i, try := range []struct {
			sequence int32
			outcome  error
			want     *kerr.Error
		}{
			{0, nil, nil},
			{1, lane.ErrExpired, kerr.RequestTimedOut},
			{1, lane.ErrExpired, kerr.NotLeaderForPartition}, // or it would never look for another node
			{1, lane.ErrNotOwner, kerr.NotLeaderForPartition},
			{1, nil, nil},
			{2, lane.ErrNotOwner, kerr.RequestTimedOut},
		} {
			req := produceRequest(13, "events", sequenced(try.sequence))
			c.send(req)
			s.decide(try.sequence, try.outcome, false)
			expectCode(t, i, c.produced(req)[0].ErrorCode, try.want)
		}
	})
}

func TestOldFranzGoHearsNothingOfABatchThatItMustSendAgain(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialAs("kgo", "v1.18.1")
		s.fake.change(func() { s.fake.holding = true })
		for _, try := range []struct {
			outcome       error
			inDoubt, told bool
		}{
			{lane.ErrNotOwner, true, false},
			{lane.ErrNotOwner, false, false}, // an earlier try may be stored
			{lane.ErrOutOfOrder, false, true},
			{nil, false, true},
		} {
			req := produceRequest(11, "events", sequenced(0))
			c.send(req)
			s.decide(0, try.outcome, try.inDoubt)
			if got := c.produced(req); (len(got) == 1) != try.told {
				t.Errorf("after %v (in doubt: %t) it is told %+v", try.outcome, try.inDoubt, got)
			}
		}

		req := produceRequest(11, "events", sequenced(1), sequenced(2))
		c.send(req)
		s.decide(2, nil, false)
		if got := c.produced(req); len(got) != 1 || got[0].Partition != 1 || got[0].BaseOffset != 2 {
			t.Errorf("of a batch that is overdue and one that is stored, it is told %+v", got)
		}
	})
}

func TestFranzGoIsProtectedOnAConnectionWhereItDoesNotNameItself(t *testing.T) {
	for release, want := range map[string][]int16{"v1.18.1": nil, "v1.20.7": {compat.CodeInDoubt}, "v1.22.4": {compat.CodeRetry}} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			s.dialAs("kgo", release).Close()
			s.fake.change(func() { s.fake.holding = true })
			refusals := func(c *rawClient, version int16) (codes []int16) {
				req := produceRequest(version, "events", sequenced(0))
				c.send(req)
				s.decide(0, lane.ErrExpired, false)
				for _, partition := range c.produced(req) {
					codes = append(codes, partition.ErrorCode)
				}
				return codes
			}
			if got := refusals(s.dial(), 11); !slices.Equal(got, want) {
				t.Errorf("%s gets %v, not %v", release, got, want)
			}
			for namesake, got := range map[string][]int16{"an old one": refusals(s.dial(), 7), "one with a name": refusals(s.dialNamed("other"), 11)} {
				if !slices.Equal(got, []int16{compat.CodeRetry}) {
					t.Errorf("beside %s, %s of the same host and id gets %v", release, namesake, got)
				}
			}
		})
	}
}

func TestALateRetryOfLibrdkafkasIsLookedForWhateverItsTimestampsAndNotLeftInDoubt(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		c := s.dialAs("librdkafka", "2.16.2")
		for sequence, try := range []struct {
			late    bool
			outcome error
			want    *kerr.Error
		}{{false, nil, kerr.DuplicateSequenceNumber}, {true, lane.ErrDuplicate, kerr.OutOfOrderSequenceNumber}} {
			req := produceRequest(10, "events", sequenced(int32(sequence)))
			c.send(req)
			synctest.Wait()
			s.fake.change(func() {
				if late := s.fake.held[0].RetriesLate; late != try.late {
					t.Errorf("batch %d may be a late retry: %t", sequence, late)
				}
			})
			s.decide(int32(sequence), try.outcome, false)
			expectCode(t, sequence, c.produced(req)[0].ErrorCode, try.want)
		}
	})
}

func TestLibrdkafkasFirstBatchIsLookedForWhateverItsTimestamps(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		for _, try := range []struct {
			software, version       string
			req                     *kmsg.ProduceRequest
			noNewStart, retriesLate bool
			want                    *kerr.Error
		}{
			{"librdkafka", "2.16.2", produceRequest(10, "events", sequenced(0)), true, false, kerr.OutOfOrderSequenceNumber},
			{"librdkafka", "2.16.2", sequencedInTransaction(0), false, true, kerr.UnknownProducerID},
			{"kgo", "v1.22.4", produceRequest(10, "events", sequenced(0)), false, false, kerr.OutOfOrderSequenceNumber},
		} {
			c := s.dialAs(try.software, try.version)
			c.send(try.req)
			synctest.Wait()
			s.fake.change(func() {
				if a := s.fake.held[0]; a.NoNewStart != try.noNewStart || a.RetriesLate != try.retriesLate {
					t.Errorf("%s, in transaction %q: it is no new start: %t, and may be a late retry: %t", try.software, a.TransactionalID, a.NoNewStart, a.RetriesLate)
				}
			})
			s.decide(0, lane.ErrOutOfOrder, false)
			expectCode(t, try.software, c.produced(try.req)[0].ErrorCode, try.want)
		}
	})
}

// ackOf has the code of an idempotent batch that is stored, for the clients that get one.
var ackOf = map[string]*kerr.Error{"librdkafka": kerr.DuplicateSequenceNumber}
