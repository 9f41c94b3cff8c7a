package api

import (
	"context"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/steer"
	"driftlog/test/known"
)

// Nothing but REBOOTSTRAP_REQUIRED makes Java close its connection to another node.
func TestJavaIsTakenOffAFrozenNodeByDefault(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		c := s.greet("apache-kafka-java", "4.4.0", true)
		c.append(eventOf(10))
		s.silence(otherBroker)
		if ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 13}).ErrorCode != kerr.RebootstrapRequired.Code {
			known.Shows(t, "healthy-bootstrap-off", "it is not told to start again")
		}
	})
}

// With metadata.recovery.strategy=none, Java names no cluster on any connection, so each looks like the one to its seed.
func TestAHealthyBootstrapClosesOnlyOneConnectionOfAnIdleJavaClient(t *testing.T) {
	inVirtualTime(t, Config{HealthyBootstrap: true}, func(t *testing.T, s *testServer) {
		closed := 0
		for range 3 {
			c := s.greet("apache-kafka-java", "4.4.0", false)
			ask[*kmsg.MetadataResponse](c, &kmsg.MetadataRequest{Version: 13})
			c.SetReadDeadline(time.Now().Add(2 * steer.SeedTime))
			if _, err := c.Read(make([]byte, 1)); err == io.EOF {
				closed++
			}
		}
		if closed > 1 {
			known.Shows(t, "healthy-bootstrap-off", "%d connections in a row are closed", closed)
		}
	})
}

// For a second the proxy takes connections for a node that has died, and ends them in good order.
func TestFranzGoOutlivesAProxyThatHidesAReset(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		var dead atomic.Bool
		client := s.franz(kgo.DefaultProduceTopic("events"), kgo.Dialer(func(context.Context, string, string) (net.Conn, error) {
			if !dead.Load() {
				return s.connect()
			}
			near, far := net.Pipe()
			go func() {
				_, _ = readFrame(far) // whatever it is, it gets no answer
				far.Close()
			}()
			return near, nil
		}))
		if err := client.ProduceSync(t.Context(), &kgo.Record{}).FirstErr(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * time.Minute) // it closes its idle connections
		dead.Store(true)
		time.AfterFunc(time.Second, func() { dead.Store(false) })
		err := client.ProduceSync(t.Context(), &kgo.Record{}).FirstErr()
		if _, firstRead := err.(*kgo.ErrFirstReadEOF); firstRead {
			known.Shows(t, "franz-go-eof-behind-proxy", "its append failed")
		} else if err != nil {
			t.Error(err)
		}
		client.Close()
		time.Sleep(time.Minute) // for its last requests
	})
}

// A hand-over has taken so long that two batches are refused. The client sends another before it has read that.
func TestABatchThatCrossesALastRefusalIsAnswered(t *testing.T) {
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.holding = true })
		c, req := s.dialAs("librdkafka", "2.16.1"), produceRequest(10, "events", eventOf(1))
		c.send(req)
		c.send(req)
		s.refuseHeld(2)
		s.fake.stopHolding()
		for range 2 {
			c.produced(req)
		}
		go func() { _, _ = c.Conn.Write(frameOf(req, 0)) }() // a pipe has no buffer, so this waits for the node
		if _, err := readFrame(c.Conn); err == io.EOF {
			known.Shows(t, "rolling-restart-librdkafka", "the connection ended")
		} else if err != nil {
			t.Error(err)
		}
	})
}
