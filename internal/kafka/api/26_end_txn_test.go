package api

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/log/lane"
	"driftlog/internal/log/part"
	"driftlog/internal/pause"
	"driftlog/internal/timing"
	"driftlog/test/known"
)

// ping is as franz-go 1.18's. Here it has been delayed, and so has the request behind it.
func (c *rawClient) ping() {
	time.Sleep(time.Second)
	c.introduce("kgo", "v1.18.1")
}

func TestAPingDoesNotLetALateEndTxnPassForANewOne(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		abandoned, live := s.dial(), s.dial()
		p := live.addOffsets()
		end := &kmsg.EndTxnRequest{Version: 3, TransactionalID: p.TransactionalID, ProducerID: p.ID, ProducerEpoch: p.Epoch, Commit: true}
		time.Sleep(time.Second)
		expectCode(t, "the retry", ask[*kmsg.EndTxnResponse](live, end).ErrorCode, nil)

		abandoned.ping()
		abandoned.send(end)
		abandoned.expectClosed()
		expectCode(t, "a new connection", ask[*kmsg.EndTxnResponse](s.dialNamed("kgo"), end).ErrorCode, nil)
	})
}

func TestAPingDoesNotLetALateBatchPassForANewOne(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		c, dialled := s.dial(), time.Now()
		c.ping()
		req := transactionalProduce(9, "ledger")
		c.send(req)
		synctest.Wait()
		s.fake.commit(func(a *lane.Append) bool {
			if late := a.Sender.Connected.Sub(dialled); late > 0 {
				t.Errorf("its connection seems %v newer than it is", late)
			}
			return true
		})
		expectCode(t, "the batch", c.produced(req)[0].ErrorCode, nil)
	})
}

func TestAGreetingDoesNotHideThatABatchHasWaitedInTheListenBacklog(t *testing.T) {
	listener := listenTCP(t)
	dialled, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer dialled.Close()
	c := &rawClient{Conn: dialled, t: t}
	both := slices.Concat(c.frame(&kmsg.ApiVersionsRequest{}), c.frame(transactionalProduce(9, "ledger")))
	c.write(both[:len(both)-1])
	sent := time.Now()
	s := startOn(t, Config{Pauses: pause.NewWatch(func() time.Time { return time.Time{} })}, listener)
	s.fake.change(func() { s.fake.holding = true })
	c.write(both[len(both)-1:])
	s.eventually("the batch is with its lane", func() bool { return s.fake.heldAppends() == 1 })
	s.fake.commit(func(a *lane.Append) bool {
		if late := a.Sender.Connected.Sub(sent); late > 0 {
			t.Errorf("its connection seems %v newer than the batch", late)
		}
		return true
	})
}

func TestANodeRepeatsKafkaJSsCommitIfTheCoordinatorChangesUnderIt(t *testing.T) {
	for clientID, want := range map[string]*kerr.Error{"kafkajs": nil, "one-that-repeats": kerr.NotCoordinator} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			p, c := s.dial().addOffsets(), s.dial()
			end := &kmsg.EndTxnRequest{Version: 1, TransactionalID: p.TransactionalID, ProducerID: p.ID, ProducerEpoch: p.Epoch, Commit: true}
			s.groups.closeAll()
			time.AfterFunc(3*timing.Tick/2, s.groups.takeOver)
			c.sent++
			if _, err := c.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID(clientID)).AppendRequest(nil, end, c.sent)); err != nil {
				t.Fatal(err)
			}
			expectCode(t, clientID, receive[*kmsg.EndTxnResponse](c, end).ErrorCode, want)
			time.Sleep(2 * timing.Tick)
		})
	}
}

func TestAStopWaitsForKafkaJSsCommit(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		p, c, began := s.dial().addOffsets(), s.dial(), time.Now()
		end := &kmsg.EndTxnRequest{Version: 1, TransactionalID: p.TransactionalID, ProducerID: p.ID, ProducerEpoch: p.Epoch, Commit: true}
		s.groups.closeAll()
		time.AfterFunc(time.Second, s.groups.takeOver)
		c.sent++
		c.write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("kafkajs")).AppendRequest(nil, end, c.sent))
		synctest.Wait()
		if s.AwaitEndings(t.Context()); time.Since(began) < time.Second {
			t.Error("it has not waited")
		}
		expectCode(t, "the commit", receive[*kmsg.EndTxnResponse](c, end).ErrorCode, nil)
	})
}

func TestKafkaJSsCommitOutlastsALateMarker(t *testing.T) {
	for clientID, want := range map[string]*kerr.Error{"kafkajs": nil, "one-that-repeats": kerr.ConcurrentTransactions} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			p, c := s.dial().addOffsets(), s.dial()
			say := func(kind part.Kind) {
				m := part.Message{Kind: kind, Producer: p, Part: part.Name{Place: part.Place{Group: "readers"}, Opened: 1}, Term: 1}
				shard, _ := m.Shard()
				s.groups.transactions.Hear(shard, m)
			}
			say(part.Enlist)
			end := &kmsg.EndTxnRequest{Version: 1, TransactionalID: p.TransactionalID, ProducerID: p.ID, ProducerEpoch: p.Epoch, Commit: true}
			c.sent++
			c.write(kmsg.NewRequestFormatter(kmsg.FormatterClientID(clientID)).AppendRequest(nil, end, c.sent))
			for range 8 * timing.Request / timing.Tick {
				time.Sleep(timing.Tick)
				s.groups.Tick(timing.Tick)
			}
			say(part.Closed)
			expectCode(t, clientID, receive[*kmsg.EndTxnResponse](c, end).ErrorCode, want)
		})
	}
}

func TestKafkaJSsCommitOutlivesAMoveWhateverItsClientID(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		p, c := s.dial().addOffsets(), s.dial()
		time.Sleep(time.Second)
		s.groups.closeAll()
		s.groups.takeOver()
		c.write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("checkout")).AppendRequest(nil,
			&kmsg.EndTxnRequest{Version: 1, TransactionalID: p.TransactionalID, ProducerID: p.ID, ProducerEpoch: p.Epoch, Commit: true}, 0))
		if _, err := c.Read(make([]byte, 1)); err != nil {
			known.Shows(t, "kafkajs-commit-fails", "its connection is closed: %v", err)
		}
	})
}

func TestKafkaJSsCommitOutlivesAMoveThatCameBeforeItsAdd(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dial()
		p := c.addOffsets()
		time.Sleep(time.Second)
		s.groups.closeAll()
		s.groups.takeOver()
		time.Sleep(time.Second)
		add := &kmsg.AddOffsetsToTxnRequest{Version: 1, TransactionalID: p.TransactionalID, ProducerID: p.ID, ProducerEpoch: p.Epoch, Group: "others"}
		expectCode(t, "the Add", ask[*kmsg.AddOffsetsToTxnResponse](c, add).ErrorCode, nil)
		expectCode(t, "the commit", c.end(p, 1, true).ErrorCode, nil)
	})
}

func TestAnAddDoesNotLetALateEndTxnPassForANewOne(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		abandoned := s.dial()
		p := abandoned.addOffsets()
		time.Sleep(time.Second)
		expectCode(t, "the retry", s.dial().end(p, 1, true).ErrorCode, nil)
		time.Sleep(time.Second)
		abandoned.send(&kmsg.EndTxnRequest{Version: 1, TransactionalID: p.TransactionalID, ProducerID: p.ID, ProducerEpoch: p.Epoch, Commit: true})
		abandoned.expectClosed()
	})
}

func (c *rawClient) end(p part.Producer, version int16, commit bool) *kmsg.EndTxnResponse {
	return ask[*kmsg.EndTxnResponse](c, &kmsg.EndTxnRequest{Version: version, TransactionalID: p.TransactionalID, ProducerID: p.ID, ProducerEpoch: p.Epoch, Commit: commit})
}

// resume asks for the producer's next epoch.
func (c *rawClient) resume(p part.Producer) *kmsg.InitProducerIDResponse {
	return ask[*kmsg.InitProducerIDResponse](c, &kmsg.InitProducerIDRequest{
		Version: 4, TransactionalID: &p.TransactionalID, TransactionTimeoutMillis: 60_000, ProducerID: p.ID, ProducerEpoch: p.Epoch,
	})
}

func TestLibrdkafkaIsSentForANewEpochOnceItsAbortIsDone(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialAs("librdkafka", "2.0.2")
		p := c.addOffsets()
		expectCode(t, "the abort", c.end(p, 1, false).ErrorCode, kerr.UnknownProducerID)
		expectCode(t, "its retry", c.end(p, 1, false).ErrorCode, kerr.UnknownProducerID)
		expectCode(t, "a commit instead", c.end(p, 1, true).ErrorCode, kerr.InvalidTxnState)
		for range 2 { // the first answer may be lost
			if next := c.resume(p); next.ErrorCode != 0 || next.ProducerID != p.ID || next.ProducerEpoch != p.Epoch+1 {
				t.Errorf("after %+v it gets %+v", p, next)
			}
		}
	})
}

func TestANewEpochAfterAnAbortFencesNoSuccessor(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialAs("librdkafka", "2.0.2")
		p := c.addOffsets()
		expectCode(t, "the abort", c.end(p, 1, false).ErrorCode, kerr.UnknownProducerID)
		time.Sleep(time.Second)
		other := s.dialAs("librdkafka", "2.0.2") // on an older connection, it would be put off once
		successor := other.addOffsets()
		expectCode(t, "the abort's retry", c.end(p, 1, false).ErrorCode, kerr.InvalidProducerEpoch)
		expectCode(t, "the new epoch", c.resume(p).ErrorCode, kerr.ProducerFenced)
		expectCode(t, "the successor", other.end(successor, 1, true).ErrorCode, nil)
	})
}

func TestNoOtherEndOfATransactionAsksForANewEpoch(t *testing.T) {
	for _, test := range []struct {
		software, release string
		version           int16
		commit            bool
	}{
		{"librdkafka", "2.0.2", 1, true},
		{"librdkafka", "2.0.2", ownEpochVersion, false},
		{"apache-kafka-java", "3.9.2", 3, false},
		{"kgo", "v1.22.4", 3, false},
	} {
		inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
			c := s.dialAs(test.software, test.release)
			expectCode(t, test, c.end(c.addOffsets(), test.version, test.commit).ErrorCode, nil)
		})
	}
}

// Any error would fail its abort.
func TestLibrdkafkaBeforeRelease2LeavesItsEpochAfterAnAbort(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialAs("librdkafka", "1.9.2")
		if code := c.end(c.addOffsets(), 1, false).ErrorCode; code != 0 {
			t.Fatalf("its abort fails with %v", kerr.ErrorForCode(code))
		}
		known.Shows(t, "gap-after-an-abort", "nothing makes it ask for a new epoch")
	})
}

func TestLibrdkafkasRepeatedAbortStillCountsAsBehindItsAdd(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.dialAs("librdkafka", "2.16.1")
		p := c.addOffsets()
		expectCode(t, "the commit", c.end(p, 1, true).ErrorCode, nil)
		s.groups.closeAll()
		add := &kmsg.AddOffsetsToTxnRequest{TransactionalID: p.TransactionalID, ProducerID: p.ID, ProducerEpoch: p.Epoch, Group: "readers"}
		expectCode(t, "the next Add", ask[*kmsg.AddOffsetsToTxnResponse](c, add).ErrorCode, kerr.NotCoordinator)
		expectCode(t, "the abort", c.end(p, 1, false).ErrorCode, kerr.NotCoordinator)
		s.groups.takeOver()
		c.send(&kmsg.EndTxnRequest{Version: 1, TransactionalID: p.TransactionalID, ProducerID: p.ID, ProducerEpoch: p.Epoch})
		c.expectClosed()
		time.Sleep(time.Second)
		expectCode(t, "the abort on a new connection", s.dialAs("librdkafka", "2.16.1").end(p, 1, false).ErrorCode, kerr.UnknownProducerID)
	})
}
