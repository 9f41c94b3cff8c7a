package api

import (
	"errors"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/part"
)

// staysOpen waits for longer than any first alarm.
func (c *rawClient) staysOpen() bool {
	c.SetReadDeadline(time.Now().Add(compat.SilencePatience * 3 / 2))
	_, err := c.Read(make([]byte, 1))
	return errors.Is(err, os.ErrDeadlineExceeded)
}

func (c *rawClient) addOffsets() part.Producer {
	begun := ask[*kmsg.InitProducerIDResponse](c, &kmsg.InitProducerIDRequest{Version: 1, TransactionalID: new("ledger"), TransactionTimeoutMillis: 60_000})
	add := &kmsg.AddOffsetsToTxnRequest{TransactionalID: "ledger", ProducerID: begun.ProducerID, ProducerEpoch: begun.ProducerEpoch, Group: "readers"}
	expectCode(c.t, "AddOffsetsToTxn", ask[*kmsg.AddOffsetsToTxnResponse](c, add).ErrorCode, nil)
	return part.Producer{TransactionalID: "ledger", ID: begun.ProducerID, Epoch: begun.ProducerEpoch}
}

// lookUp is what librdkafka does, on another connection, half a second after it has lost the one to its transaction's coordinator.
func (c *rawClient) lookUp() {
	ask[*kmsg.FindCoordinatorResponse](c, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorType: transactionCoordinator, CoordinatorKey: "ledger"})
}

// Without a lookup the producer may be dead, and the connections its neighbours'.
func TestLibrdkafkaIsWokenAFewTimesIfItsOffsetsDoNotCome(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialAs("librdkafka", "2.16.0")
		c.addOffsets()
		for wakes := 0; ; wakes++ {
			if c.staysOpen() {
				if wakes < 3 {
					t.Errorf("it was woken %d times", wakes)
				}
				return
			} else if wakes > 5 {
				t.Fatal("it is woken for ever")
			}
			c = s.dialAs("librdkafka", "2.16.0")
		}
	})
}

// Each close makes it search for its group's coordinator once. It sends its offsets after the first search that is not lost.
func TestLibrdkafkaIsWokenForAsLongAsItsSearchesAreLost(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		const lostSearches = 40
		c, other := s.dialAs("librdkafka", "2.16.0"), s.dialAs("librdkafka", "2.16.0")
		other.lookUp()
		p := c.addOffsets()
		for searches := range lostSearches {
			if c.staysOpen() {
				t.Fatalf("it is left alone after %d searches", searches)
			}
			c = s.dialAs("librdkafka", "2.16.0")
			other.SetDeadline(time.Now().Add(time.Minute))
			other.lookUp()
		}
		ask[*kmsg.EndTxnResponse](c, &kmsg.EndTxnRequest{TransactionalID: "ledger", ProducerID: p.ID, ProducerEpoch: p.Epoch})
		time.Sleep(compat.WakingTime)
		other.lookUp()
		if !s.dialAs("librdkafka", "2.16.0").staysOpen() {
			t.Error("it is still woken after its transaction has ended")
		}
	})
}

func (s *testServer) takeOffsets(p part.Producer) {
	offsets := part.Name{Place: part.Place{Group: "readers"}, Opened: 1}
	s.groups.transactions.Hear(format.ShardOf("ledger"), part.Message{Kind: part.Enlist, Producer: p, Part: offsets, Term: 1})
}

func TestLibrdkafkaIsWokenInTheEndIfItMayHaveLostTheAnswerToItsOffsets(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialAs("librdkafka", "2.16.0")
		s.takeOffsets(c.addOffsets())
		if time.Sleep(compat.WakingTime); c.staysOpen() {
			t.Error("it is left alone")
		}
	})
}

func TestNobodyElseIsWoken(t *testing.T) {
	for name, connect := range map[string]func(*testServer) *rawClient{
		"an older release": func(s *testServer) *rawClient {
			c := s.dialAs("librdkafka", "2.0.2")
			c.addOffsets()
			return c
		},
		"one that has ended its transaction": func(s *testServer) *rawClient {
			c := s.dialAs("librdkafka", "2.16.0")
			p := c.addOffsets()
			ask[*kmsg.EndTxnResponse](c, &kmsg.EndTxnRequest{TransactionalID: "ledger", ProducerID: p.ID, ProducerEpoch: p.Epoch})
			return c
		},
		"one that is only slow to end it": func(s *testServer) *rawClient {
			c := s.dialAs("librdkafka", "2.16.0")
			s.takeOffsets(c.addOffsets())
			return c
		},
		"one that looks for its coordinator as it starts": func(s *testServer) *rawClient {
			s.dialAs("librdkafka", "2.16.0").lookUp()
			return s.dialAs("librdkafka", "2.16.0")
		},
		"a neighbour that uses its connection": func(s *testServer) *rawClient {
			sleeper := s.dialAs("librdkafka", "2.16.0")
			sleeper.addOffsets()
			sleeper.expectClosed()
			c := s.dialAs("librdkafka", "2.16.0")
			c.append(eventOf(10))
			return c
		},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			if !connect(s).staysOpen() {
				t.Errorf("%s has lost its connection", name)
			}
		})
	}
}

// A sleeper asks any node for its coordinator, and may reach that by an alias or a door.
func TestASleeperIsWokenAtEveryNodeThoughTheOneThatFoundItHasDied(t *testing.T) {
	var stated atomic.Uint64
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.dialAs("kgo", "v1.22.4").addOffsets()
		if time.Sleep(compat.WakingTime); s.Sleepers() != 0 {
			t.Error("it states a sleeper, and has seen no librdkafka")
		}
		s.dialAs("librdkafka", "2.16.0").lookUp()
		time.Sleep(compat.OffsetsPatience)
		stated.Store(s.Sleepers())
		if time.Sleep(compat.SilencePatience); s.Sleepers() != 0 {
			t.Error("it states the sleeper for too long")
		}
	})
	bit := stated.Swap(0)
	for bits, woken := range map[uint64]bool{bit: true, ^bit: false} {
		inVirtualTime(t, Config{StatedSleepers: stated.Load}, func(t *testing.T, s *testServer) {
			c := s.dialAs("librdkafka", "2.16.0")
			if !c.staysOpen() {
				t.Fatal("it is woken for no reason")
			}
			stated.Store(bits)
			time.Sleep(compat.OffsetsPatience / 4)
			if stated.Store(0); s.Sleepers() != 0 {
				t.Error("it passes on what it has heard")
			}
			if c.staysOpen() == woken {
				t.Errorf("after hearing %b: woken is %v", bits, !woken)
			}
		})
	}
}
