package bench

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"
)

const (
	// produceVersion has leader hints. All three still name topics, and have tagged fields.
	produceVersion, metadataVersion, fetchVersion = 11, 9, 12
	// maxAnswerBytes is far above the answer for every partition of a topic.
	maxAnswerBytes = 16 << 20
	// answerBufferBytes holds a usual answer. It is small because there are so many links.
	answerBufferBytes = 256
)

var requestBuffers = sync.Pool{New: func() any { return new([]byte) }}

// A link is a lightClient's connection to one broker.
type link struct {
	address string
	conn    net.Conn // nil while dialling
	// requests are in flight, oldest first. One with no batches is for Metadata.
	requests [][]*lightBatch
	// throttledUntil is when the broker has said that it may be sent appends again. It is zero once that has come.
	throttledUntil time.Time
}

// throttle waits as Java's client and franz-go do (KIP-219).
func (c *lightClient) throttle(l *link, wait time.Duration) {
	if until := time.Now().Add(wait); wait > 0 && until.After(l.throttledUntil) {
		l.throttledUntil = until
		time.AfterFunc(wait, func() {
			c.do(func() {
				if l.throttledUntil.Equal(until) {
					l.throttledUntil = time.Time{}
				}
			})
		})
	}
}

func (c *lightClient) linkTo(address string) *link {
	if l := c.links[address]; l != nil {
		return l
	}
	l := &link{address: address}
	c.links[address] = l
	go func() {
		// Keep-alives of so many idle connections would be a load of their own. Java's are two hours apart.
		dialer := net.Dialer{Timeout: c.timeout(), KeepAlive: -1}
		if conn, err := dialer.Dial("tcp", address); err == nil {
			defer conn.Close()
			if c.do(func() { l.conn = conn }) {
				c.listen(l, conn)
			}
		}
		c.do(func() { c.broke(l) })
	}()
	return l
}

// listen passes on answers until the connection breaks or one is overdue.
func (c *lightClient) listen(l *link, conn net.Conn) {
	for r, open := bufio.NewReaderSize(conn, answerBufferBytes), true; open; {
		answer, err := readAnswer(r)
		if err != nil {
			return
		}
		switch answer := answer.(type) {
		case *kmsg.ProduceResponse:
			open = c.do(func() { c.answered(l, answer) })
		case *kmsg.MetadataResponse:
			open = c.do(func() { c.told(l, answer) })
		}
	}
}

// writeRequest gives the request's key as its correlation id. Answers come in order, so all that
// [readAnswer] needs from that is what to decode.
func writeRequest(w io.Writer, format *kmsg.RequestFormatter, request kmsg.Request) error {
	buffer := requestBuffers.Get().(*[]byte)
	defer requestBuffers.Put(buffer)
	*buffer = format.AppendRequest((*buffer)[:0], request, int32(request.Key()))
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
	switch key := kmsg.Key(frame.Int32()); key {
	case kmsg.Produce:
		answer = &kmsg.ProduceResponse{Version: produceVersion}
	case kmsg.Metadata:
		answer = &kmsg.MetadataResponse{Version: metadataVersion}
	case kmsg.Fetch:
		answer = &kmsg.FetchResponse{Version: fetchVersion}
	default:
		return nil, fmt.Errorf("an answer with correlation id %d", key)
	}
	kmsg.SkipTags(&frame)
	return answer, answer.ReadFrom(frame.Src)
}

func (c *lightClient) produce(l *link, batches []*lightBatch) {
	const allReplicas = -1
	request := kmsg.ProduceRequest{
		Version: produceVersion, Acks: allReplicas, TimeoutMillis: int32(c.Timeout.Milliseconds()),
		Topics: []kmsg.ProduceRequestTopic{{Topic: c.topic}},
	}
	for _, b := range batches {
		request.Topics[0].Partitions = append(request.Topics[0].Partitions,
			kmsg.ProduceRequestTopicPartition{Partition: b.record.Partition, Records: b.encoded})
	}
	c.request(l, &request, batches)
}

// request does not wait for the broker: five small requests fit in a socket's buffer.
func (c *lightClient) request(l *link, request kmsg.Request, batches []*lightBatch) {
	if l.requests = append(l.requests, batches); len(l.requests) == 1 {
		l.conn.SetDeadline(time.Now().Add(c.timeout()))
	}
	if err := writeRequest(l.conn, c.format, request); err != nil {
		l.hangUp() // and so the listener reports it
	}
}

// takeOldest returns nothing if the broker has answered more than it was asked.
func (c *lightClient) takeOldest(l *link) (batches []*lightBatch) {
	if len(l.requests) == 0 {
		return nil
	}
	batches = l.requests[0]
	l.requests[copy(l.requests, l.requests[1:])] = nil
	l.requests = l.requests[:len(l.requests)-1]
	var deadline time.Time
	if len(l.requests) > 0 {
		deadline = time.Now().Add(c.timeout())
	}
	l.conn.SetDeadline(deadline)
	return batches
}

func (l *link) hangUp() {
	if l.conn != nil {
		l.conn.Close()
	}
}
