// Package remote has what every store behind HTTP shares: the connections to it, the pace and the
// progress of bodies, and its clock as the dates of its answers show it. It retries nothing.
package remote

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"driftlog/internal/dns"
	"driftlog/internal/store"
	"driftlog/internal/tlsio"
)

const (
	// maxIdleConns is above any burst, so that a request seldom waits for a handshake.
	maxIdleConns = 1024
	// S3 closes a connection after about 20 idle seconds. Closing first avoids a race with it.
	idleConnTimeout = 15 * time.Second
	// maxWritevParts is Linux's IOV_MAX.
	maxWritevParts = 1024
	// A socket may take socketBytes at once, so the writes of a smaller body tell nothing of how it is getting on.
	socketBytes = 4 << 20
)

// A Transport carries a store's requests, one to a connection, so that no request ever waits
// behind another. It also notes the store's clock, and sends bodies without copying them.
type Transport struct {
	http       *http.Transport
	clock      storeClock
	clockCheck ClockCheck
	// ahead is how far the store's clock was ahead of this machine's at its last answer.
	ahead atomic.Int64
}

// NewTransport takes nil for the default TLS settings, and for no log.
func NewTransport(tlsConfig *tls.Config, logger *slog.Logger) *Transport {
	tlsConfig = cmp.Or(tlsConfig.Clone(), new(tls.Config))
	tlsConfig.NextProtos = nil // no HTTP/2
	d := &dialer{config: tlsConfig}
	return &Transport{clockCheck: ClockCheck{logger: logger}, http: &http.Transport{
		Proxy:               http.ProxyFromEnvironment,
		DialContext:         d.plain,
		DialTLSContext:      d.secured,
		TLSClientConfig:     tlsConfig, // for a tunnel through a proxy
		TLSHandshakeTimeout: store.Patience,
		MaxIdleConnsPerHost: maxIdleConns,
		IdleConnTimeout:     idleConnTimeout,
		DisableCompression:  true,
	}}
}

type bodyKey struct{}

// WithBody has the request that is made with the returned context send body.
func WithBody(ctx context.Context, body [][]byte) context.Context {
	return context.WithValue(ctx, bodyKey{}, body)
}

// Do sends a request once, and follows no redirect.
func (t *Transport) Do(req *http.Request) (*http.Response, error) {
	body, _ := req.Context().Value(bodyKey{}).([][]byte)
	if size := store.BodyBytes(body); size > 0 {
		parts := &partsReader{rest: body, pace: paceIn(req.Context())}
		if size > socketBytes {
			parts.motion = MotionIn(req.Context())
		}
		req.Body, req.ContentLength = parts, size
		if hold := store.HoldIn(req.Context()); hold != nil {
			req.Body = &heldBody{rest: bytes.Join(body, nil), hold: hold}
		}
	}
	sent := thisMoment()
	resp, err := t.http.RoundTrip(req)
	if err == nil {
		t.noteAnswer(resp, sent)
	}
	if err == nil && resp.ContentLength > DropBytes {
		resp.Body = movingBody{resp.Body, MotionIn(req.Context())}
	}
	return resp, err
}

// noteAnswer lets only an answer that says what the store holds set its clock. A refusal may be of a front end whose own is wrong.
func (t *Transport) noteAnswer(resp *http.Response, sent moment) {
	switch status := resp.StatusCode; {
	case status < http.StatusMultipleChoices, status == http.StatusNotFound, status == http.StatusPreconditionFailed:
		t.noteDate(resp.Header.Get("Date"))
		t.clockCheck.hear(&t.clock, sent, thisMoment())
	case status < http.StatusInternalServerError: // a 5xx may be a proxy's
		resp.Header.Del("Age") // some proxies add it to every answer, and the SDK would then never sign by this one's date
		if date, err := http.ParseTime(resp.Header.Get("Date")); err == nil {
			t.ahead.Store(int64(time.Until(date))) // credentials expire by the clock that refuses them
		}
	}
}

func (t *Transport) noteDate(header string) {
	if date, err := http.ParseTime(header); err == nil {
		t.clock.note(date)
		t.ahead.Store(int64(time.Until(t.clock.now())))
	}
}

// Clock holds the store's dates against this machine's clock.
func (t *Transport) Clock() *ClockCheck { return &t.clockCheck }

// CloseIdleConnections makes the next requests dial.
func (t *Transport) CloseIdleConnections() { t.http.CloseIdleConnections() }

// Time is [store.Bucket.Time].
func (t *Transport) Time() time.Time { return t.clock.now() }

// Now goes on between answers, unlike Time, so nothing may be deleted by it.
func (t *Transport) Now() time.Time { return time.Now().Add(time.Duration(t.ahead.Load())) }

// A partsReader reads a body. Unlike net.Buffers, it leaves the list of parts as it was, for the
// other attempts that share it.
type partsReader struct {
	current []byte
	rest    [][]byte
	pace    func(bytes int64)
	motion  *Motion
}

// let returns when so many bytes may leave.
func (r *partsReader) let(bytes int64) {
	if r.pace != nil {
		r.pace(bytes)
	}
	r.motion.Note(bytes)
}

func (r *partsReader) Read(p []byte) (n int, err error) {
	defer func() { r.let(int64(n)) }()
	for n < len(p) {
		if len(r.current) == 0 {
			if len(r.rest) == 0 {
				return n, io.EOF
			}
			r.current, r.rest = r.rest[0], r.rest[1:]
		}
		copied := copy(p[n:], r.current)
		r.current = r.current[copied:]
		n += copied
	}
	return n, nil
}

func (r *partsReader) Close() error { return nil }

// writev sends all that is left.
func (r *partsReader) writev(conn net.Conn) (written int64, err error) {
	limit := math.MaxInt
	if r.pace != nil || r.motion != nil {
		limit = DropBytes
	}
	scratch := make([][]byte, 0, min(1+len(r.rest), maxWritevParts))
	for len(r.current)+len(r.rest) > 0 && err == nil {
		buffers := net.Buffers(r.take(scratch, limit))
		r.let(store.BodyBytes(buffers))
		var n int64
		n, err = buffers.WriteTo(conn)
		written += n
	}
	return written, err
}

// take fills parts with the next bytes, up to a limit.
func (r *partsReader) take(parts [][]byte, limit int) [][]byte {
	for limit > 0 && len(parts) < cap(parts) && len(r.current)+len(r.rest) > 0 {
		if len(r.current) == 0 {
			r.current, r.rest = r.rest[0], r.rest[1:]
		}
		n := min(limit, len(r.current))
		parts, r.current, limit = append(parts, r.current[:n]), r.current[n:], limit-n
	}
	return parts
}

// A writevConn takes a body straight from its parts to the kernel. net/http offers a body to the
// connection's ReadFrom, inside a LimitedReader of its length. Should net/http
// change, the body is read and copied as usual.
type writevConn struct{ net.Conn }

// A dialer makes connections that send a body in few system calls, by their ReadFrom.
type dialer struct {
	dns.Dialer
	config *tls.Config
}

func (d *dialer) plain(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, store.Patience)
	defer cancel()
	conn, err := d.DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return writevConn{conn}, nil
}

func (c writevConn) ReadFrom(r io.Reader) (int64, error) {
	if limited, ok := r.(*io.LimitedReader); ok {
		if body, ok := limited.R.(*partsReader); ok && len(body.rest) > 0 {
			n, err := body.writev(c.Conn)
			limited.N -= n
			return n, err
		}
	}
	return io.Copy(c.Conn, r)
}

func (d *dialer) secured(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := d.plain(ctx, network, address)
	if err != nil {
		return nil, err
	}
	config := d.config.Clone()
	config.ServerName, _, _ = net.SplitHostPort(address) // which has just been dialled
	ctx, cancel := context.WithTimeout(ctx, store.Patience)
	defer cancel()
	secured := tlsio.Client(conn, config)
	if err := secured.HandshakeContext(ctx); err != nil {
		conn.Close()
		return nil, err
	}
	return secured, nil
}
