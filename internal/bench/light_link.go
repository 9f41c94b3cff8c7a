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
	// produceVersion has leader hints, and still names topics.
	produceVersion = 11
	// maxAnswerBytes is far above the answer for every partition of a topic.
	maxAnswerBytes = 16 << 20
	// answerBufferBytes holds a usual answer. It is small because there are so many links.
	answerBufferBytes = 256
)

var (
	requestFormat  = kmsg.NewRequestFormatter(kmsg.FormatterClientID("light"))
	requestBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// A link is a lightClient's connection to one broker.
type link struct {
	address string
	conn    net.Conn // nil while dialling
	// requests are in flight, oldest first.
	requests [][]*lightBatch
}

func (c *lightClient) dial(address string) *link {
	l := &link{address: address}
	go func() {
		if conn, err := net.DialTimeout("tcp", address, lightTimeout); err == nil {
			defer conn.Close()
			c.do(func() { l.conn = conn })
			c.listen(l, conn)
		}
		c.do(func() { c.broke(l) })
	}()
	return l
}

// listen passes on answers until the connection breaks or one is overdue.
func (c *lightClient) listen(l *link, conn net.Conn) {
	for r := bufio.NewReaderSize(conn, answerBufferBytes); ; {
		response, err := readProduceResponse(r)
		if err != nil || !c.do(func() { c.answered(l, response) }) {
			return
		}
	}
}

func readProduceResponse(r io.Reader) (*kmsg.ProduceResponse, error) {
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
	frame.Int32() // the correlation id: answers come in order
	kmsg.SkipTags(&frame)
	response := &kmsg.ProduceResponse{Version: produceVersion}
	return response, response.ReadFrom(frame.Src)
}

// send does not wait for the broker: five small requests fit in a socket's buffer.
func (l *link) send(topic string, batches []*lightBatch) {
	const allReplicas = -1
	request := kmsg.ProduceRequest{
		Version: produceVersion, Acks: allReplicas, TimeoutMillis: int32(lightTimeout.Milliseconds()),
		Topics: []kmsg.ProduceRequestTopic{{Topic: topic}},
	}
	for _, b := range batches {
		request.Topics[0].Partitions = append(request.Topics[0].Partitions,
			kmsg.ProduceRequestTopicPartition{Partition: b.record.Partition, Records: b.encoded})
	}
	if l.requests = append(l.requests, batches); len(l.requests) == 1 {
		l.conn.SetDeadline(time.Now().Add(lightTimeout))
	}

	buffer := requestBuffers.Get().(*[]byte)
	defer requestBuffers.Put(buffer)
	*buffer = requestFormat.AppendRequest((*buffer)[:0], &request, 0)
	if _, err := l.conn.Write(*buffer); err != nil {
		l.hangUp() // and so the listener reports it
	}
}

// takeOldest returns nothing if the broker has answered more than it was asked.
func (l *link) takeOldest() (batches []*lightBatch) {
	if len(l.requests) == 0 {
		return nil
	}
	batches, l.requests[0] = l.requests[0], nil
	l.requests = l.requests[1:]
	var deadline time.Time
	if len(l.requests) > 0 {
		deadline = time.Now().Add(lightTimeout)
	}
	l.conn.SetDeadline(deadline)
	return batches
}

func (l *link) hangUp() {
	if l.conn != nil {
		l.conn.Close()
	}
}
