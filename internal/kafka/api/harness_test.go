package api

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/format"
	"driftlog/internal/kafka/transport"
	"driftlog/internal/pause"
)

// patience is how long a test waits for something that should happen, before it fails.
const patience = 2 * time.Minute

// A testServer has the topic "events", of four partitions. When its test ends, it checks that
// every byte of the budgets has been given back.
type testServer struct {
	trusting *tls.Config // for franz-go, if it needs TLS
	*Server
	t       testing.TB
	fake    *fakeBackend
	groups  *fakeGroups
	address string
	connect func() (net.Conn, error)
	pipes   *pipeListener // in virtual time
	asleep  atomic.Bool
}

func events(index int32) format.Partition { return format.Partition{Topic: 1, Index: index} }

func startServer(t testing.TB, config Config, listener net.Listener, connect func() (net.Conn, error)) *testServer {
	fake := newFakeBackend()
	if tcp, ok := listener.Addr().(*net.TCPAddr); ok {
		fake.self.Host, fake.self.Port = tcp.IP.String(), int32(tcp.Port)
	}
	if _, err := fake.CreateTopic(t.Context(), "events", 4, nil, false); err != nil {
		t.Fatal(err)
	}
	config.Logger = slog.New(slog.DiscardHandler)
	if config.Wide != nil {
		fake.wide = config.Wide
	}
	groups := newFakeGroups(fake)
	config.Groups = groups.Coordinator
	config.Transactions = groups.transactions
	s := &testServer{Server: NewServer(backendOf(fake), config), t: t, fake: fake, groups: groups, address: listener.Addr().String(), connect: connect}
	served := make(chan error)
	go func() { served <- s.Serve(listener) }()
	t.Cleanup(func() {
		fake.stopHolding()
		groups.closeAll()
		ctx, cancel := context.WithTimeout(context.Background(), patience)
		defer cancel()
		if err := s.Shutdown(ctx); err != nil {
			t.Errorf("Shutdown: %v", err)
		}
		if err := <-served; err != nil {
			t.Errorf("Serve: %v", err)
		}
		s.eventually("all memory is given back", func() bool {
			usage := s.transport.Usage()
			return usage.InFlightBytes+usage.PacedBytes+usage.KeptBytes+usage.RoomBytes+usage.ConnectionBytes == 0
		})
	})
	return s
}

// A plainListener hides that a listener is TCP.
type plainListener struct{ net.Listener }

func listenTCP(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return listener
}

func startOn(t testing.TB, config Config, listener net.Listener) *testServer {
	return startServer(t, config, listener, func() (net.Conn, error) { return net.Dial("tcp", listener.Addr().String()) })
}

func startTCP(t testing.TB) *testServer { return startOn(t, Config{}, listenTCP(t)) }

// onBothSockets runs a test over TCP, with the poller and without it, and with TLS on the poller.
func onBothSockets(t *testing.T, config Config, test func(*testing.T, *testServer)) {
	t.Run("polled", func(t *testing.T) { test(t, startOn(t, config, listenTCP(t))) })
	t.Run("stream", func(t *testing.T) { test(t, startOn(t, config, plainListener{listenTCP(t)})) })
	t.Run("polled TLS", func(t *testing.T) {
		web := httptest.NewTLSServer(nil) // for its certificate
		web.Close()
		trusting, listener := web.Client().Transport.(*http.Transport).TLSClientConfig, listenTCP(t).(*net.TCPListener)
		s := startServer(t, config, transport.WithTLS(listener, &tls.Config{Certificates: web.TLS.Certificates}),
			func() (net.Conn, error) {
				conn, err := net.Dial("tcp", listener.Addr().String())
				return tls.Client(conn, trusting), err
			})
		trusting.ServerName, s.trusting = "127.0.0.1", trusting
		test(t, s)
	})
}

// inVirtualTime runs a test over pipes, which have no buffers, with a clock that skips waits.
func inVirtualTime(t *testing.T, config Config, test func(*testing.T, *testServer)) {
	synctest.Test(t, func(t *testing.T) {
		listener := &pipeListener{accepted: make(chan net.Conn), closed: make(chan struct{})}
		config.Pauses = pause.NewWatch(time.Now)
		s := startServer(t, config, listener, listener.connect)
		s.pipes = listener
		go s.keepAwake()
		test(t, s)
	})
}

type pipeListener struct {
	accepted chan net.Conn
	closed   chan struct{}
	once     sync.Once
}

func (l *pipeListener) connect() (net.Conn, error) {
	client, server := net.Pipe()
	l.accepted <- server
	return client, nil
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.accepted:
		return conn, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *pipeListener) Addr() net.Addr { return &net.UnixAddr{Name: "pipe"} }

func (l *pipeListener) Close() error {
	l.once.Do(func() { close(l.closed) })
	return nil
}

func (s *testServer) eventually(what string, holds func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("never happened: %s", what)
		}
	}
}

func (s *testServer) franz(options ...kgo.Opt) *kgo.Client {
	if s.trusting != nil {
		options = append(options, kgo.DialTLSConfig(s.trusting))
	}
	client, err := kgo.NewClient(append(options, kgo.SeedBrokers(s.address))...)
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(client.Close)
	return client
}

// A rawClient sends exactly what it is told to.
type rawClient struct {
	net.Conn
	t              testing.TB
	sent, received int32
	// clientID, if set, takes the place of [frameOf]'s.
	clientID string
}

func (s *testServer) dial() *rawClient {
	conn, err := s.connect()
	if err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { conn.Close() })
	return &rawClient{Conn: conn, t: s.t}
}

func frameOf(req kmsg.Request, correlationID int32) []byte {
	return kmsg.NewRequestFormatter(kmsg.FormatterClientID("test")).AppendRequest(nil, req, correlationID)
}

func (c *rawClient) frame(req kmsg.Request) []byte {
	if c.sent++; c.clientID != "" {
		return kmsg.NewRequestFormatter(kmsg.FormatterClientID(c.clientID)).AppendRequest(nil, req, c.sent)
	}
	return frameOf(req, c.sent)
}

func (c *rawClient) write(data []byte) {
	c.t.Helper()
	if _, err := c.Write(data); err != nil {
		c.t.Fatal(err)
	}
}

func (c *rawClient) send(req kmsg.Request) { c.write(c.frame(req)) }

func readFrame(conn net.Conn) ([]byte, error) {
	conn.SetReadDeadline(time.Now().Add(patience))
	var size [transport.SizeBytes]byte
	if _, err := io.ReadFull(conn, size[:]); err != nil {
		return nil, err
	}
	frame := make([]byte, binary.BigEndian.Uint32(size[:]))
	_, err := io.ReadFull(conn, frame)
	return frame, err
}

// receive reads the next reply, which must be req's, and be just as kmsg would have encoded it.
func receive[Response kmsg.Response](c *rawClient, req kmsg.Request) Response {
	c.t.Helper()
	frame, err := readFrame(c)
	if err != nil {
		c.t.Fatalf("no reply: %v", err)
	}
	if c.received++; int32(binary.BigEndian.Uint32(frame)) != c.received {
		c.t.Fatalf("reply to request %d, want %d", binary.BigEndian.Uint32(frame), c.received)
	}
	resp, body := req.ResponseKind(), frame[4:]
	if resp.IsFlexible() && req.Key() != kmsg.ApiVersions.Int16() {
		body = body[1:]
	}
	if err := resp.ReadFrom(body); err != nil {
		c.t.Fatalf("%T v%d: %v", resp, resp.GetVersion(), err)
	}
	if again := resp.AppendTo(nil); string(again) != string(body) {
		c.t.Fatalf("%T v%d is\n%.300x, and from kmsg\n%.300x", resp, resp.GetVersion(), body, again)
	}
	return resp.(Response)
}

func ask[Response kmsg.Response](c *rawClient, req kmsg.Request) Response {
	c.t.Helper()
	c.send(req)
	return receive[Response](c, req)
}

func (c *rawClient) expectClosed() {
	c.t.Helper()
	frame, err := readFrame(c)
	if timeout, ok := err.(net.Error); err == nil || ok && timeout.Timeout() {
		c.t.Fatalf("the connection is still open: read %d bytes, %v", len(frame), err)
	}
}

func expectCode(t testing.TB, what any, got int16, want *kerr.Error) {
	t.Helper()
	if kerr.TypedErrorForCode(got) != want {
		t.Errorf("%v: got %v, want %v", what, kerr.ErrorForCode(got), want)
	}
}

// produceRequest sends the batches to partitions 0, 1, ...
func produceRequest(version int16, topic string, batches ...[]byte) *kmsg.ProduceRequest {
	asked := kmsg.ProduceRequestTopic{Topic: topic, TopicID: fakeUUID(topic)}
	for i, b := range batches {
		asked.Partitions = append(asked.Partitions, kmsg.ProduceRequestTopicPartition{Partition: int32(i), Records: b})
	}
	return &kmsg.ProduceRequest{Version: version, Acks: -1, Topics: []kmsg.ProduceRequestTopic{asked}}
}

func eventOf(size int) []byte { return batchtest.Of(make([]byte, size)) }

func (c *rawClient) produced(req *kmsg.ProduceRequest) []kmsg.ProduceResponseTopicPartition {
	c.t.Helper()
	return receive[*kmsg.ProduceResponse](c, req).Topics[0].Partitions
}

func (c *rawClient) produce(req *kmsg.ProduceRequest) []kmsg.ProduceResponseTopicPartition {
	c.t.Helper()
	c.send(req)
	return c.produced(req)
}

// append stores the batches in partitions 0, 1, ... of "events".
func (c *rawClient) append(batches ...[]byte) {
	c.t.Helper()
	for _, p := range c.produce(produceRequest(13, "events", batches...)) {
		expectCode(c.t, "append", p.ErrorCode, nil)
	}
}

// fetchRequestAt reads partitions 0, 1, ... of "events" at the offsets, with no session and no wait.
func fetchRequestAt(version int16, offsets ...int64) *kmsg.FetchRequest {
	req := kmsg.NewPtrFetchRequest()
	req.Version, req.MinBytes = version, 1
	topic := kmsg.FetchRequestTopic{Topic: "events", TopicID: fakeUUID("events")}
	for i, offset := range offsets {
		p := kmsg.NewFetchRequestTopicPartition()
		p.Partition, p.FetchOffset, p.PartitionMaxBytes = int32(i), offset, 1<<30
		topic.Partitions = append(topic.Partitions, p)
	}
	req.Topics = append(req.Topics, topic)
	return req
}
