package api

import (
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/door/doorway"
	"driftlog/internal/door/protocol"
	"driftlog/internal/format"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/steer"
	"driftlog/internal/log/lane"
	"driftlog/internal/timing"
	"driftlog/test/known"
)

// A doorPort is a test server's --door-listen port, and its picture of the cluster.
type doorPort struct {
	*fakeBackend
	t                  *testing.T
	pipes              *pipeListener
	unfit, storeSilent atomic.Bool
	epoch              atomic.Int32
	// split moves partitions to a second lane, which has the second broker. That is all but staying, unless that is 0.
	split   atomic.Bool
	staying atomic.Int32
	moves   atomic.Uint64
}

func (d *doorPort) VirtualBrokers() *steer.VirtualBrokers {
	id, _ := d.LaneOf(format.Partition{})
	brokers := steer.NewVirtualBrokers([]format.LaneID{0, id, 0, 0}, format.Epoch(d.epoch.Load()))
	brokers.Placement = d.moves.Load()
	return brokers
}

func (d *doorPort) LaneOf(p format.Partition) (format.LaneID, bool) {
	if d.split.Load() && (p.Index == 0 || p.Index != d.staying.Load()) {
		return 1, true
	}
	return 0, true
}

func (*doorPort) ShardLane(format.Shard) (format.LaneID, bool) { return 0, true }
func (*doorPort) HasLanes() bool                               { return true }
func (d *doorPort) StoreSilent() bool                          { return d.storeSilent.Load() }
func (*doorPort) View() *protocol.View                         { return &protocol.View{Cluster: "fake"} }
func (*doorPort) Changed() <-chan struct{}                     { return nil }
func (d *doorPort) Unfit() bool                                { return d.unfit.Load() }
func (d *doorPort) Open() bool                                 { return !d.Unfit() }

const doorHost, strangerHost = 1, 66

// behindADoor is inVirtualTime with all clients at a door's first virtual broker.
func behindADoor(t *testing.T, test func(*testing.T, *testServer, *doorPort)) {
	d := new(doorPort)
	inVirtualTime(t, Config{Doors: d}, d.before(test))
}

// before makes a server's clients come through the door, which is not trusted, from 192.0.2.7.
func (d *doorPort) before(test func(*testing.T, *testServer, *doorPort)) func(*testing.T, *testServer) {
	return func(t *testing.T, s *testServer) {
		d.fakeBackend, d.t, d.pipes = s.fake, t, &pipeListener{accepted: make(chan net.Conn), closed: make(chan struct{})}
		way := &doorway.Doorway{Node: d}
		go s.ServeDoors(d.pipes, way)
		go way.Run(t.Context())
		s.connect = func() (net.Conn, error) {
			conn := d.dialFrom(doorHost)
			header, err := protocol.Header{Client: netip.MustParseAddrPort("192.0.2.7:4000"), Dialled: netip.MustParseAddrPort("192.0.2.1:9093"), Port: 9092}.Encode()
			if err == nil {
				_, err = conn.Write(header)
			}
			return conn, err
		}
		test(t, s, d)
	}
}

func (d *doorPort) dialFrom(host byte) net.Conn {
	door, node := net.Pipe()
	d.t.Cleanup(func() { door.Close() })
	d.pipes.accepted <- pipeFrom{node, host}
	return door
}

// watchFrom returns what pings the node, and reports whether it answered.
func (d *doorPort) watchFrom(host byte) (ping func(protocol.Ping) bool) {
	conn := d.dialFrom(host)
	io.WriteString(conn, protocol.WatchPrefix)
	reports := protocol.NewReader[protocol.Report](conn, protocol.MaxReportBytes)
	return func(ping protocol.Ping) bool {
		ping.Number = 1
		protocol.Write(conn, ping)
		_, err := reports.Read()
		return err == nil
	}
}

func TestSilentStrangersAtTheDoorPortHoldNoClientUp(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
		began := time.Now()
		for range 2000 {
			d.dialFrom(strangerHost)
		}
		s.dial().append(eventOf(1))
		if waited := time.Since(began); waited > time.Second {
			t.Errorf("the client waited for %v", waited)
		}
	})
}

func TestAStrangerWithEveryWatchKeepsNoDoorOut(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
		for i := range doorway.MaxWatches + 1 {
			if answered := d.watchFrom(strangerHost)(protocol.Ping{}); answered != (i < doorway.MaxWatches) {
				t.Fatalf("answered is %v for watch %d", answered, i)
			}
		}
		ping := d.watchFrom(doorHost)
		if !ping(protocol.Ping{}) {
			t.Fatal("the door is kept out")
		}
		if d.watchFrom(strangerHost)(protocol.Ping{}) || !ping(protocol.Ping{}) {
			t.Error("the stranger got its place back")
		}
	})
}

func TestAnUnfitNodeKeepsTheClientsOfADoorThatHasNoOther(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
		ping, reader, writer := d.watchFrom(doorHost), s.dial(), s.dial()
		ping(protocol.Ping{Cornered: true})
		writer.append(eventOf(1))
		d.unfit.Store(true)
		s.ShedDoorClients()
		time.Sleep(protocol.WatchPatience / 2)
		writer.append(eventOf(1))
		ask[*kmsg.FetchResponse](reader, fetchRequestAt(11, 0))

		ping(protocol.Ping{})
		time.Sleep(protocol.WatchPatience / 2)
		for _, c := range []*rawClient{reader, writer} {
			c.expectClosed()
		}
	})
}

// The check of deadlines comes at any moment of the time that such a producer is given.
func TestAnUnfitNodeAnswersAProducerWithoutIdempotenceBeforeItEndsItsConnection(t *testing.T) {
	for after := time.Duration(0); after < time.Second; after += quietWait / 2 {
		behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
			c, req := s.dial(), produceRequest(13, "events", eventOf(1))
			s.fake.change(func() { s.fake.holding = true })
			c.send(req)
			time.Sleep(after)
			synctest.Wait()
			d.unfit.Store(true)
			s.ShedDoorClients()
			time.Sleep(quietWait - time.Millisecond)
			s.fake.stopHolding()
			expectCode(t, after, c.produced(req)[0].ErrorCode, nil)
			c.expectClosed()
		})
	}
}

// A lane never refuses a late batch that is unacknowledged, and in an overload it keeps those long after their clients have given up.
func TestADoorsProducerIsTakenToShareItsIDAndToAwaitItsAcks(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, _ *doorPort) {
		if got := s.senderOf(s.dialNamed("librdkafka"), -1); !got.AtDoor || !got.Spared || !got.Shared || got.Unacked {
			t.Errorf("it is %+v", got)
		}
	})
}

// Release 1.20.7 greets only on its first connection to a broker, and a door may lead the next to another node.
func TestATransactionOfAFranzGoThatGreetedAnotherNodeIsRefusedOnlyOnceItIsInDoubt(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, _ *doorPort) {
		s.fake.change(func() { s.fake.holding = true })
		c, send := s.dialLike(likeFranzGo{clientID: "checkout"})
		var codes []int16
		for range 2 {
			req := transactionalProduce(11, "ledger")
			send(req)
			s.decide(0, lane.ErrExpired, false)
			codes = append(codes, c.produced(req)[0].ErrorCode)
		}
		if want := []int16{compat.CodeInDoubt, compat.CodeRetry}; !slices.Equal(codes, want) {
			t.Errorf("it gets %v, not %v", codes, want)
		}
	})
}

// Otherwise a tool would use up its tries during one takeover.
func TestWhatOnlyAnOwnerCanAnswerWaitsForOneBehindADoor(t *testing.T) {
	for _, req := range []kmsg.Request{
		&kmsg.DeleteRecordsRequest{Topics: []kmsg.DeleteRecordsRequestTopic{{Topic: "events", Partitions: make([]kmsg.DeleteRecordsRequestTopicPartition, 1)}}},
		&kmsg.DescribeProducersRequest{Topics: []kmsg.DescribeProducersRequestTopic{{Topic: "events", Partitions: []int32{0}}}},
	} {
		behindADoor(t, func(t *testing.T, s *testServer, _ *doorPort) {
			ask[kmsg.Response](s.dial(), req)
			s.fake.change(func() {
				if !s.fake.settled {
					t.Errorf("%T did not wait", req)
				}
			})
		})
	}
}

// With retries=0 it fails each batch that is left unread, and it keeps sending while it waits for its acks.
func TestAStoppingNodeLeavesNoBatchOfLibrdkafkasUnansweredBehindADoor(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, _ *doorPort) {
		c, req := s.dialNamed("librdkafka"), produceRequest(13, "events", eventOf(1))
		s.fake.change(func() { s.fake.holding = true })
		c.send(req)
		synctest.Wait()
		go s.DismissDoorClients(t.Context())
		time.Sleep(quietWait / 2)
		c.send(req)
		synctest.Wait()
		if held := s.fake.heldAppends(); held != 1 {
			t.Fatalf("%d batches are taken, so its connection would never fall quiet", held)
		}
		s.fake.stopHolding()
		expectCode(t, "the first", c.produced(req)[0].ErrorCode, nil)
		expectCode(t, "the second", c.produced(req)[0].ErrorCode, kerr.NotLeaderForPartition)
		c.expectClosed()
	})
}

// An error would only bring it back to the same broker, after its back-off, and Sarama has three tries.
func TestADoorsProducerIsKeptWaitingOnlyWhileThatCanHelpIt(t *testing.T) {
	for name, test := range map[string]struct {
		batch       []byte
		timeout     time.Duration
		storeSilent bool
		want        time.Duration
	}{
		"idempotent":      {idempotentEvent(), 10 * time.Second, false, timing.Patience},
		"an owner":        {idempotentEvent(), 10 * time.Second, false, timing.Request},
		"no idempotence":  {eventOf(1), 10 * time.Second, false, timing.Request},
		"a short timeout": {idempotentEvent(), 5 * time.Second, false, timing.Request},
		"no store":        {idempotentEvent(), 10 * time.Second, true, timing.Request},
	} {
		behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
			c, req, began := s.dial(), produceRequest(13, "events", test.batch), time.Now()
			req.TimeoutMillis = int32(test.timeout.Milliseconds())
			s.fake.change(func() { s.fake.holding = true })
			defer s.fake.stopHolding()
			d.storeSilent.Store(test.storeSilent)
			c.send(req)
			synctest.Wait()
			s.fake.change(func() {
				if awaited := s.fake.held[0].AwaitedOwner; awaited != nil && name != "an owner" {
					awaited.Store(true)
				}
			})
			expectCode(t, name, c.produced(req)[0].ErrorCode, kerr.RequestTimedOut)
			if waited := time.Since(began); waited < test.want || waited > test.want+time.Second {
				t.Errorf("%s: it waited %v", name, waited)
			}
		})
	}
}

// franz-go would ask for the refused partition again only once that fetch had been answered.
func TestADoorsReaderPollsBrieflyForAWhileAfterARefusal(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, _ *doorPort) {
		c, asked := s.dial(), time.Duration(longPoll().MaxWaitMillis)*time.Millisecond
		expectWait := func(when string, want time.Duration) {
			began := time.Now()
			if expectCode(t, when, c.fetch(longPoll(0))[0].ErrorCode, nil); time.Since(began) != want {
				t.Errorf("%s, a fetch waited for %v, want %v", when, time.Since(began), want)
			}
		}
		expectWait("at first", asked)
		s.fake.change(func() { s.fake.undecided = map[format.Partition]bool{events(1): true} })
		expectCode(t, "with no end", c.fetch(fetchRequestAt(18, 0, 0))[1].ErrorCode, kerr.NotLeaderForPartition)
		expectWait("after a refusal", timing.Brief)
		time.Sleep(2 * timing.MetadataGap)
		expectWait("later", asked)
	})
}

func TestOnlyLibrdkafkasBrokersChangeWithTheOwners(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
		for software, changes := range map[string]bool{"librdkafka": true, "apache-kafka-java": false} {
			c := s.dialNamed(software)
			leaderAt := func(epoch int32) int32 {
				d.epoch.Store(epoch)
				return ask[*kmsg.MetadataResponse](c, metadataRequest(12, "events")).Topics[0].Partitions[0].Leader
			}
			if before, after := leaderAt(0), leaderAt(3); (before != after) != changes {
				t.Errorf("%s is told of %d, and then of %d", software, before, after)
			}
		}
	})
}

func TestJavaKnowsOfSpareBrokersOnceItAsksAboutTopics(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
		c := s.dial()
		ask[*kmsg.ApiVersionsResponse](c, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "apache-kafka-java", ClientSoftwareVersion: "4.0.0"})
		bare := ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 12, Topics: []kmsg.MetadataRequestTopic{}})
		if whole := ask[*kmsg.MetadataResponse](c, metadataRequest(12, "events")); len(bare.Brokers) != 4 || len(whole.Brokers) != 20 {
			t.Errorf("it is told of %d brokers with no topic, and of %d with one", len(bare.Brokers), len(whole.Brokers))
		}
	})
}

// It keeps its doubled wait to dial for each broker id, and goes on dialling those that lead nothing.
func TestFailuresSendLibrdkafkaBackToNoBrokerThatItHasLeft(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, d *doorPort) {
		c, left, last := s.dialNamed("librdkafka"), map[int32]bool{}, int32(-1)
		for epoch := range int32(18) { // a minute of three failures in every ten seconds
			d.epoch.Store(epoch)
			leader := ask[*kmsg.MetadataResponse](c, metadataRequest(12, "events")).Topics[0].Partitions[0].Leader
			if left[leader] {
				known.Shows(t, "redials-behind-a-door", "it is back at broker %d after %d owners", leader, epoch)
				return
			} else if leader != last {
				left[last], last = true, leader
			}
		}
	})
}

// Java's ClusterConnectionStates keeps a throttle time across the connections to one broker.
func TestAStopPausesJavaWithoutIdempotenceOnlyBrieflyBehindADoor(t *testing.T) {
	behindADoor(t, func(t *testing.T, s *testServer, _ *doorPort) {
		c := s.dialNamed("apache-kafka-java")
		s.drain.Begin()
		switch pause := ask[*kmsg.ProduceResponse](c, produceRequest(13, "events", eventOf(1))).ThrottleMillis; {
		case pause == 0:
			t.Error("it is not paused, so its batches could cross the end of its connection")
		case pause > 500:
			known.Shows(t, "paused-behind-a-door", "it is paused for %d ms", pause)
		}
	})
}
