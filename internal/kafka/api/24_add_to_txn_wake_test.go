package api

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/log/part"
	"driftlog/test/known"
)

// staysOpen waits for longer than any alarm.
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
		const lostSearches = 4
		c := s.dialAs("librdkafka", "2.16.0")
		c.addOffsets()
		for searches := 0; searches <= lostSearches; searches++ {
			if c.staysOpen() {
				known.Shows(t, "librdkafka-offsets-hang", "it is left alone after %d searches", searches)
				return
			}
			c = s.dialAs("librdkafka", "2.16.0")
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
			offsets := part.Name{Place: part.Place{Group: "readers"}, Opened: 1}
			s.groups.transactions.Hear(format.ShardOf("ledger"), part.Message{Kind: part.Enlist, Producer: c.addOffsets(), Part: offsets, Term: 1})
			return c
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

func TestASilentConnectionIsClosedIfANodeHasJustGoneAndATransactionIsOpen(t *testing.T) {
	for _, test := range []struct{ gone, open bool }{{true, true}, {true, false}, {false, true}} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			if first := (part.Name{Place: part.Place{Partition: events(0)}, Opened: 1}); test.open {
				s.groups.transactions.Hear(format.ShardOf("ledger"), part.Message{Kind: part.Enlist, Producer: s.dial().addOffsets(), Part: first, Term: 1})
			}
			if test.gone {
				s.silence(otherBroker)
			}
			if closed := !s.dialAs("librdkafka", "2.16.0").staysOpen(); closed != (test.gone && test.open) {
				t.Errorf("%+v: closed %v", test, closed)
			}
			time.Sleep(compat.WakingTime)
			if !s.dialAs("librdkafka", "2.16.0").staysOpen() {
				t.Errorf("%+v: connections are closed for too long", test)
			}
		})
	}
}
