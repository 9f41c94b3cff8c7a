package bench

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// These are franz-go's newest. An older broker gets its own.
	apiVersionsVersion, produceVersion, metadataVersion = 5, 13, 13
	// maxAnswerBytes is far above the answer for every partition of a topic.
	maxAnswerBytes = 16 << 20
	// answerBufferBytes holds a usual answer. It is small because there are so many links.
	answerBufferBytes = 256
	// dialsAfterReset is how often franz-go dials a broker that resets the connection at once.
	dialsAfterReset = 3
)

var (
	errBrokerGone    = errors.New("the broker has left, or has another address")
	errUnknownBroker = errors.New("the broker is not in Metadata")
	errFirstEOF      = errors.New("the broker closed a new connection without an answer")

	requestBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// passes reports whether franz-go just tries again after an error. After any other it wants Metadata first.
func passes(err error) bool {
	failure, ok := errors.AsType[*net.OpError](err)
	refused := ok && failure.Op == "dial" && !failure.Timeout()
	return !refused && err != errUnknownBroker && err != errFirstEOF
}

// A broker is an id at an address. If the address changes, it is gone and there is another.
type broker struct {
	id      int32 // negative for a seed
	address string
	gone    bool
	// As in franz-go, Metadata is never asked for on the connection that has the appends.
	appends, lookups *link
}

// A link takes requests to a broker in order, on one connection after another.
type link struct {
	to                 *broker
	session            *session // nil unless it is connected
	dialling           bool
	unwritten, written []*request
}

// A session is a connection that has got past ApiVersions.
type session struct {
	net.Conn
	produceVersion, metadataVersion int16
	answered                        bool
	// writeErr outranks the listener's. Linux tells of a reset once, and a read after that sees an orderly end.
	writeErr error
	// closed says that the broker has closed it in good order while it was idle. franz-go reads no idle connection, and so loses its next request.
	closed                 bool
	usedAt, throttledUntil time.Time
}

type request struct {
	message func(*session) kmsg.Request
	timeout time.Duration
	done    func(kmsg.Response, error)
}

// drop closes a broker's connections. It does not reach one that is still being made, and nor does franz-go.
func (b *broker) drop() {
	b.gone = true
	for _, l := range []*link{b.appends, b.lookups} {
		if l != nil && l.session != nil {
			l.session.Close()
		}
	}
}

func (c *lightClient) issue(to *broker, on **link, r *request) {
	if *on == nil {
		*on = &link{to: to}
	}
	(*on).unwritten = append((*on).unwritten, r)
	c.write(*on)
}

// write does not wait for the broker: five small requests fit in a socket's buffer.
func (c *lightClient) write(l *link) {
	for len(l.unwritten) > 0 && !l.dialling {
		switch s, now := l.session, time.Now(); {
		case s == nil && l.to.gone:
			takeFirst(&l.unwritten).done(nil, errBrokerGone)
		case s == nil:
			c.dial(l)
		case now.Before(s.throttledUntil):
			return
		case s.closed:
			l.written = append(l.written, takeFirst(&l.unwritten))
			c.broke(l, s, io.EOF)
		default:
			r := takeFirst(&l.unwritten)
			if l.written, s.usedAt = append(l.written, r), now; len(l.written) == 1 {
				s.SetDeadline(now.Add(r.timeout))
			}
			if err := writeRequest(s, c.format, r.message(s)); err != nil {
				s.writeErr = cmp.Or(s.writeErr, err)
				s.Close() // and so the listener reports it
			}
		}
	}
}

func takeFirst[T any](queue *[]T) T {
	first := (*queue)[0]
	*queue = slices.Delete(*queue, 0, 1)
	return first
}

func (c *lightClient) dial(l *link) {
	hello := kmsg.NewPtrApiVersionsRequest()
	hello.Version, hello.ClientSoftwareName, hello.ClientSoftwareVersion = apiVersionsVersion, c.software, c.softwareVersion
	if l.to.id >= 0 && c.clusterID != nil {
		hello.ClusterID, hello.NodeID = c.clusterID, l.to.id // KIP-1242
	}
	l.dialling = true
	go func() {
		s, err := c.connect(l.to.address, hello)
		if err != nil {
			c.do(func() { c.dialled(l, nil, err) })
			return
		}
		defer context.AfterFunc(c.ctx, func() { s.Close() })()
		c.do(func() { c.dialled(l, s, nil) })
		err = c.listen(l, s)
		s.Close()
		c.do(func() { c.broke(l, s, err) })
	}()
}

func (c *lightClient) connect(address string, hello *kmsg.ApiVersionsRequest) (*session, error) {
	for tries := 1; ; tries++ {
		conn, err := c.dialer(c.ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		s := &session{Conn: plainClosing{conn}}
		stop := context.AfterFunc(c.ctx, func() { s.Close() })
		err = c.greet(s, hello)
		if stop(); err == nil {
			return s, nil
		}
		if s.Close(); !errors.Is(err, syscall.ECONNRESET) || tries == dialsAfterReset {
			return nil, err
		}
	}
}

// plainClosing closes the socket under TLS, whose own farewell could wait for a frozen broker.
type plainClosing struct{ net.Conn }

func (c plainClosing) Close() error {
	if secure, ok := c.Conn.(interface{ NetConn() net.Conn }); ok {
		return secure.NetConn().Close()
	}
	return c.Conn.Close()
}

func (c *lightClient) greet(s *session, hello *kmsg.ApiVersionsRequest) error {
	s.SetDeadline(time.Now().Add(c.lookupTimeout))
	defer s.SetDeadline(time.Time{})
	versions, err := exchange[*kmsg.ApiVersionsResponse](s, c.format, hello)
	if err != nil {
		return c.onFirstRead(err)
	}
	if versions.ErrorCode == kerr.UnsupportedVersion.Code && hello.Version > 0 {
		hello.Version--
		return c.greet(s, hello)
	}
	for _, api := range versions.ApiKeys {
		switch kmsg.Key(api.ApiKey) {
		case kmsg.Produce:
			s.produceVersion = min(produceVersion, api.MaxVersion)
		case kmsg.Metadata:
			s.metadataVersion = min(metadataVersion, api.MaxVersion)
		}
	}
	return kerr.ErrorForCode(versions.ErrorCode)
}

// onFirstRead takes an orderly close for a wrong setting, as stock franz-go does.
func (s *swarm) onFirstRead(err error) error {
	if errors.Is(err, io.EOF) && !s.retriesEOF {
		return errFirstEOF
	}
	return err
}

// dialled fails one request for a dial that has failed. The next has a dial of its own.
func (c *lightClient) dialled(l *link, s *session, err error) {
	if errors.Is(err, kerr.RebootstrapRequired) && !l.to.gone {
		c.listBrokers(nil)
		c.wantMetadataNow()
	}
	switch l.dialling = false; {
	case err != nil:
		c.counts.brokenConnections.Add(1)
		takeFirst(&l.unwritten).done(nil, err)
	case l.to.gone:
		s.Close()
	default:
		l.session = s
	}
	c.write(l)
}

// listen passes on answers until the connection breaks or one is overdue.
func (c *lightClient) listen(l *link, s *session) error {
	for r := bufio.NewReaderSize(s, answerBufferBytes); ; {
		answer, err := readAnswer(r)
		if err != nil {
			return err
		}
		c.do(func() { c.answered(l, s, answer) })
	}
}

func (c *lightClient) answered(l *link, s *session, answer kmsg.Response) {
	if l.session != s || len(l.written) == 0 {
		return
	}
	r, now := takeFirst(&l.written), time.Now()
	if s.answered, s.usedAt = true, now; len(l.written) > 0 {
		s.SetDeadline(now.Add(l.written[0].timeout))
	} else {
		s.SetDeadline(time.Time{})
	}
	millis, _ := answer.(kmsg.ThrottleResponse).Throttle() // KIP-219
	if wait := time.Duration(millis) * time.Millisecond; wait > 0 && now.Add(wait).After(s.throttledUntil) {
		s.throttledUntil = now.Add(wait)
		c.after(wait, func() { c.write(l) })
	}
	r.done(answer, nil)
}

// broke fails all that was written on a connection.
func (c *lightClient) broke(l *link, s *session, err error) {
	if l.session != s {
		return // it was closed for want of use
	}
	if err = cmp.Or(s.writeErr, err); len(l.written) == 0 && errors.Is(err, io.EOF) && !l.to.gone {
		s.closed = true
		return
	}
	if !s.answered {
		err = c.onFirstRead(err)
	}
	lost := l.written
	if l.session, l.written = nil, nil; len(lost) > 0 || !l.to.gone {
		c.counts.brokenConnections.Add(1)
	}
	for _, r := range lost {
		r.done(nil, err)
	}
	c.write(l)
}

// closeIfIdle closes a connection that has not been used since some time.
func (l *link) closeIfIdle(since time.Time) {
	if l != nil && l.session != nil && len(l.written)+len(l.unwritten) == 0 && !l.session.usedAt.After(since) {
		l.session.Close()
		l.session = nil
	}
}

// writeRequest gives the request's key and version as its correlation id. Answers come in order, so all that
// [readAnswer] needs from that is what to decode.
func writeRequest(w io.Writer, format *kmsg.RequestFormatter, request kmsg.Request) error {
	buffer := requestBuffers.Get().(*[]byte)
	defer requestBuffers.Put(buffer)
	*buffer = format.AppendRequest((*buffer)[:0], request, int32(request.Key())<<16|int32(request.GetVersion()))
	_, err := w.Write(*buffer)
	return err
}

func readAnswer(r io.Reader) (answer kmsg.Response, err error) {
	var length [4]byte
	if _, err := io.ReadFull(r, length[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(length[:])
	if size > maxAnswerBytes {
		return nil, fmt.Errorf("an answer of %d bytes", size)
	}
	frame := kbin.Reader{Src: make([]byte, size)}
	if _, err := io.ReadFull(r, frame.Src); err != nil {
		return nil, err
	}
	key, version := kmsg.Key(frame.Int16()), frame.Int16()
	if !slices.Contains([]kmsg.Key{kmsg.Produce, kmsg.Metadata, kmsg.Fetch, kmsg.ApiVersions}, key) {
		return nil, fmt.Errorf("an answer to a request with key %d", key)
	}
	answer = key.Response()
	switch answer.SetVersion(version); {
	case key != kmsg.ApiVersions && answer.IsFlexible():
		kmsg.SkipTags(&frame)
	case key == kmsg.ApiVersions && len(frame.Src) > 1 && int16(frame.Src[1]) == kerr.UnsupportedVersion.Code:
		answer.SetVersion(0)
	}
	return answer, answer.ReadFrom(frame.Src)
}

// exchange makes one request on a connection that has no other.
func exchange[Answer kmsg.Response](conn net.Conn, format *kmsg.RequestFormatter, request kmsg.Request) (none Answer, _ error) {
	if err := writeRequest(conn, format, request); err != nil {
		return none, err
	}
	response, err := readAnswer(conn)
	if answer, ok := response.(Answer); ok || err != nil {
		return answer, err
	}
	return none, errors.New("an answer to another request")
}
