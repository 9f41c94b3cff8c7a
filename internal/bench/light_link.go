package bench

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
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
		if conn, err := dialFromAnywhere(address); err == nil {
			defer conn.Close()
			c.do(func() { l.conn = conn })
			c.listen(l, conn)
		}
		c.do(func() { c.broke(l) })
	}()
	return l
}

// dialFromAnywhere spreads connections on loopback over many source addresses. Once half of one
// address's ports are taken, Linux searches through them for every connect.
func dialFromAnywhere(address string) (net.Conn, error) {
	dialer := net.Dialer{Timeout: lightTimeout}
	if strings.HasPrefix(address, "127.") {
		dialer.LocalAddr = &net.TCPAddr{IP: net.IPv4(127, 0, 1, byte(1+rand.IntN(250)))}
	}
	return dialer.Dial("tcp", address)
}

// warmUp connects to every leader, and returns once those connections are made or have failed.
func (c *lightClient) warmUp() {
	c.do(func() {
		for partition := range int32(len(c.routes.leaders)) {
			c.linkFor(partition, &queue{batches: make([]*lightBatch, 1)})
		}
	})
	for dialling := make(chan bool); ; time.Sleep(5 * time.Millisecond) {
		c.do(func() {
			dialling <- slices.ContainsFunc(slices.Collect(maps.Values(c.links)), func(l *link) bool { return l.conn == nil })
		})
		if !<-dialling {
			return
		}
	}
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
