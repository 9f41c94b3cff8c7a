package api

import (
	"context"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/kafka/wire"
	"driftlog/test/known"
)

// A cutConn loses what is written once its path is cut.
type cutConn struct {
	net.Conn
	cut *atomic.Bool
}

func (c cutConn) Write(p []byte) (int, error) {
	if c.cut.Load() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

// The one server stands for both nodes. The client has the recommended settings, and a full window when its path to the other is cut.
func TestFranzGoLeavesANodeThatItCannotReachWithinTenSeconds(t *testing.T) {
	const timeout, noticedAfter, promised = 1250 * time.Millisecond, 3500 * time.Millisecond, 10 * time.Second
	inVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fake.change(func() { s.fake.idle, s.fake.crew = []wire.Broker{otherBroker}, []wire.Broker{otherBroker} })
		var cut atomic.Bool
		dial := func(_ context.Context, _, address string) (net.Conn, error) {
			if host, _, _ := net.SplitHostPort(address); host != otherBroker.Host {
				return s.connect()
			} else if cut.Load() {
				time.Sleep(timeout)
				return nil, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
			}
			conn, err := s.connect()
			return cutConn{conn, &cut}, err
		}
		client := s.franz(kgo.Dialer(dial), kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.DefaultProduceTopic("events"),
			kgo.ProduceRequestTimeout(timeout/2), kgo.RequestTimeoutOverhead(timeout/2), kgo.MetadataMinAge(100*time.Millisecond), kgo.MetadataMaxAge(500*time.Millisecond))
		var acks sync.WaitGroup
		var longest atomic.Int64
		send := func(lasting time.Duration) {
			for end := time.Now().Add(lasting); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
				sent := time.Now()
				acks.Add(1)
				client.Produce(t.Context(), &kgo.Record{Partition: 1}, func(_ *kgo.Record, err error) {
					defer acks.Done()
					if longest.Store(max(longest.Load(), int64(time.Since(sent)))); err != nil {
						t.Error(err)
					}
				})
			}
		}
		send(time.Second)
		cut.Store(true)
		send(noticedAfter)
		s.fake.change(func() {
			s.fake.crew, s.fake.silent, s.fake.shunned = nil, []int32{otherBroker.ID}, []int32{otherBroker.ID}
			s.fake.raises++
		})
		acks.Wait()
		if took := time.Duration(longest.Load()); took > promised {
			known.Shows(t, "queued-dials", "an ack took %v", took)
		}
		client.Close()
		time.Sleep(time.Minute) // for its last dials
	})
}

// The client has stock settings, and its seed leads to a new node from the moment that the old ones fall silent.
func TestFranzGoResumesSoonAfterAllNodesAreReplacedInSilence(t *testing.T) {
	const dialTimeout, promised = 10 * time.Second, 45 * time.Second
	inVirtualTime(t, Config{}, func(t *testing.T, old *testServer) {
		old.fake.change(func() {
			for id := range int32(4) {
				old.fake.idle = append(old.fake.idle, wire.Broker{ID: 2 + id, Host: "old", Port: 9092 + id})
			}
		})
		listener := &pipeListener{accepted: make(chan net.Conn), closed: make(chan struct{})}
		fresh := startServer(t, Config{}, addressed{listener, &net.TCPAddr{IP: net.IPv4(10, 0, 0, 9), Port: 9092}}, listener.connect)
		var replaced atomic.Bool
		dial := func(_ context.Context, _, address string) (net.Conn, error) {
			if !replaced.Load() {
				conn, err := old.connect()
				return cutConn{conn, &replaced}, err
			} else if host, _, _ := net.SplitHostPort(address); host == old.address || address == fresh.address {
				return fresh.connect()
			}
			time.Sleep(dialTimeout)
			return nil, &net.OpError{Op: "dial", Err: os.ErrDeadlineExceeded}
		}
		client := old.franz(kgo.Dialer(dial), kgo.DefaultProduceTopic("events"))
		produce := func() time.Duration {
			sent, acked := time.Now(), make(chan error, 1)
			client.Produce(t.Context(), &kgo.Record{}, func(_ *kgo.Record, err error) { acked <- err })
			select {
			case err := <-acked:
				if err != nil {
					t.Error(err)
				}
			case <-time.After(10 * time.Minute):
				t.Error("it never resumed")
			}
			return time.Since(sent)
		}
		produce()
		replaced.Store(true)
		if took := produce(); took > promised {
			known.Shows(t, "replaced-in-silence", "an ack took %v", took)
		}
		client.Close()
		time.Sleep(time.Minute) // for its last dials
	})
}

type addressed struct {
	net.Listener
	address net.Addr
}

func (l addressed) Addr() net.Addr { return l.address }
