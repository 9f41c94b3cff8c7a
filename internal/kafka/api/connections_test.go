package api

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/kafka/compat"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/kafka/wire"
)

func TestConnectionsThatStopInMidRequestMakeWayForTheOthers(t *testing.T) {
	const connectionBytes, crowd = 4 << 20, 130
	inVirtualTime(t, Config{ConnectionBytes: connectionBytes}, func(t *testing.T, s *testServer) {
		idle, busy, half := s.dial(), s.dial(), frameOf(produceRequest(13, "events", eventOf(100_000)), 1)[:transport.InboxBytes-1]
		for range crowd {
			go s.dial().Write(half)
			synctest.Wait()
			if used := s.transport.Usage().ConnectionBytes; used > connectionBytes*5/4 {
				t.Fatalf("connections take %d bytes", used)
			}
		}
		for range 10 {
			time.Sleep(transport.CheckInterval / 4)
			busy.append(eventOf(100_000))
		}
		synctest.Wait() // for the last reply's writer to end
		if usage := s.transport.Usage(); usage.ConnectionBytes > connectionBytes || usage.Connections < crowd*3/4 || usage.Connections > crowd {
			t.Errorf("only as many as do not fit should be gone: %+v", usage)
		}
		idle.append(eventOf(10))
	})
}

func TestRequestsWaitUnreadWhileConnectionsAreShortOfMemory(t *testing.T) {
	const connectionBytes, crowd, polls = 4 << 20, 130, 70
	inVirtualTime(t, Config{ConnectionBytes: connectionBytes}, func(t *testing.T, s *testServer) {
		poll, answered := longPoll(0), make(chan error)
		poll.MaxWaitMillis = 3000
		for range crowd {
			c := s.dial()
			go c.Write(slices.Repeat(frameOf(poll, 1), polls)) // more than it has places for, so its reader waits
			go func() {
				var err error
				for i := 0; i < polls && err == nil; i++ {
					_, err = readFrame(c)
				}
				answered <- err
			}()
			synctest.Wait()
		}
		if used := s.transport.Usage().ConnectionBytes; used < connectionBytes*7/8 || used > connectionBytes*5/4 {
			t.Errorf("connections take %d bytes", used)
		}
		for range crowd {
			if err := <-answered; err != nil {
				t.Error(err)
			}
		}
	})
}

func TestTLSProducersAreServedThoughTheirBuffersFillTheTabs(t *testing.T) {
	const connectionBytes, producers = 1 << 20, 32
	web := httptest.NewTLSServer(nil) // for its certificate
	defer web.Close()
	trusting, listener := web.Client().Transport.(*http.Transport).TLSClientConfig, listenTCP(t).(*net.TCPListener)
	s := startServer(t, Config{ConnectionBytes: connectionBytes}, transport.WithTLS(listener, &tls.Config{Certificates: web.TLS.Certificates}),
		func() (net.Conn, error) { return tls.Dial("tcp", listener.Addr().String(), trusting) })
	var clients []*rawClient
	for i := range producers {
		clients = append(clients, s.dial())
		clients[i].append(eventOf(10))
	}
	for range 3 {
		for _, c := range clients {
			c.append(eventOf(100_000))
		}
	}
	if usage := s.transport.Usage(); usage.ConnectionBytes <= connectionBytes || usage.Connections != producers {
		t.Errorf("%+v", usage)
	}
}

func TestTheQuietestConnectionGivesWayAtTheLimit(t *testing.T) {
	inVirtualTime(t, Config{MaxConnections: 3}, func(t *testing.T, s *testServer) {
		polling, quietest, quiet, poll := s.dial(), s.dial(), s.dial(), longPoll(0)
		polling.send(poll)
		time.Sleep(7 * time.Second)
		ask[*kmsg.ApiVersionsResponse](quiet, &kmsg.ApiVersionsRequest{})
		time.Sleep(7 * time.Second)
		s.dial().append(eventOf(10))
		quietest.expectClosed()
		polling.fetched(poll)
		quiet.append(eventOf(10))
		if time.Sleep(2 * transport.CheckInterval); s.Crowding() != 0 {
			t.Errorf("nobody missed that connection, and yet the crowding is %d", s.Crowding())
		}
	})
}

func TestANodeIsCrowdedWhileAllItsConnectionsAreInUse(t *testing.T) {
	inVirtualTime(t, Config{MaxConnections: 2}, func(t *testing.T, s *testServer) {
		regulars := []*rawClient{s.dial(), s.dial()}
		time.Sleep(7*time.Second + transport.CheckInterval/2) // between two checks
		s.dial().expectClosed()
		time.Sleep(2 * transport.CheckInterval)
		if s.Crowding() < 4 || s.Crowding() > 10 {
			t.Errorf("the crowding is %d", s.Crowding())
		}
		for _, c := range regulars {
			c.append(eventOf(10))
			c.Close()
		}
		synctest.Wait()
		s.fake.change(func() { s.fake.crew = []wire.Broker{otherBroker} }) // for all but partition 0
		draft := batchtest.Draft(batchtest.Events(nil)...)
		draft.ProducerID, draft.ProducerEpoch, draft.FirstSequence = 7, 0, 1
		if got := s.dialAs("kgo", "v1.22.4").produce(produceRequest(11, "events", batchtest.Seal(draft), batchtest.Seal(draft))); got[0].ErrorCode != 0 || got[1].ErrorCode != compat.CodeRetry {
			t.Errorf("a stray should be nudged at once: %+v", got)
		}
		if time.Sleep(3 * time.Minute); s.Crowding() != 0 {
			t.Errorf("the crowding stays at %d", s.Crowding())
		}
	})
}

// dials counts a client's tries to connect.
type dials struct{ atomic.Int32 }

func (d *dials) OnBrokerConnect(kgo.BrokerMetadata, time.Duration, net.Conn, error) { d.Add(1) }

func TestFranzGoKeepsAnAppendWhileTheNodeHasNoConnectionForIt(t *testing.T) {
	web := httptest.NewTLSServer(nil) // for its certificate
	defer web.Close()
	trusting := web.Client().Transport.(*http.Transport).TLSClientConfig
	for name, secure := range map[string]bool{"plain": false, "TLS": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const limit = 4
			listener, tries := listenTCP(t), new(dials)
			address, options := listener.Addr().String(), []kgo.Opt{kgo.WithHooks(tries)}
			connect := func() (net.Conn, error) { return net.Dial("tcp", address) }
			if secure {
				listener = transport.WithTLS(listener.(*net.TCPListener), &tls.Config{Certificates: web.TLS.Certificates})
				connect, options = func() (net.Conn, error) { return tls.Dial("tcp", address, trusting) }, append(options, kgo.DialTLSConfig(trusting))
			}
			s := startServer(t, Config{MaxConnections: limit}, listener, connect)
			poll := longPoll(0)
			poll.MaxWaitMillis = int32(patience.Milliseconds())
			var pollers []*rawClient
			for i := range limit {
				pollers = append(pollers, s.dial())
				pollers[i].send(poll)
			}
			s.eventually("every connection is in use", func() bool { return s.config.Visits.polls.Load() == limit })

			outcome := make(chan error, 1)
			s.franz(options...).Produce(t.Context(), &kgo.Record{Topic: "events"}, func(_ *kgo.Record, err error) { outcome <- err })
			s.eventually("it has been turned away for a while", func() bool { return len(outcome) > 0 || tries.Load() >= 4 && s.Crowding() > 0 })
			if len(outcome) > 0 {
				t.Fatalf("the append ended with %v", <-outcome)
			}
			for _, poller := range pollers {
				poller.Close()
			}
			s.eventually("the append has ended", func() bool { return len(outcome) > 0 })
			if err := <-outcome; err != nil {
				t.Error(err)
			}
		})
	}
}
