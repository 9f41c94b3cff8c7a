//go:build synctests

package virtual_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
	"driftlog/internal/node"
	"driftlog/test/virtual"
)

// A plainProducer has no idempotence and no retries, and sends to one partition wherever its latest Metadata says.
type plainProducer struct {
	t         *testing.T
	dial      func(ctx context.Context, network, address string) (net.Conn, error)
	software  string
	id        string
	partition int32
	acks      int16
	conns     map[string]net.Conn
}

func (p *plainProducer) connect(address string) net.Conn {
	if p.conns[address] == nil {
		conn, err := p.dial(p.t.Context(), "tcp", address)
		if err != nil {
			p.t.Fatal(err)
		}
		p.conns[address] = conn
		p.ask(conn, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: p.software, ClientSoftwareVersion: "4.0.0"})
	}
	return p.conns[address]
}

func (p *plainProducer) write(conn net.Conn, req kmsg.Request) {
	if _, err := conn.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID(p.id)).AppendRequest(nil, req, 1)); err != nil {
		p.t.Fatal(err)
	}
}

// ask is for versions whose replies have the plain header.
func (p *plainProducer) ask(conn net.Conn, req kmsg.Request) kmsg.Response {
	p.write(conn, req)
	var header [8]byte
	_, err := io.ReadFull(conn, header[:])
	body, resp := make([]byte, max(binary.BigEndian.Uint32(header[:]), 4)-4), req.ResponseKind()
	if err == nil {
		_, err = io.ReadFull(conn, body)
	}
	if err != nil || resp.ReadFrom(body) != nil {
		p.t.Fatalf("%s has no answer to its %T: %v", p.id, req, err)
	}
	return resp
}

func (p *plainProducer) leader() string {
	req := &kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: new(orders)}}}
	resp := p.ask(p.connect(virtual.Door.String()), req).(*kmsg.MetadataResponse)
	b := resp.Brokers[slices.IndexFunc(resp.Brokers, func(b kmsg.MetadataResponseBroker) bool {
		return b.NodeID == resp.Topics[0].Partitions[p.partition].Leader
	})]
	return net.JoinHostPort(b.Host, strconv.Itoa(int(b.Port)))
}

// send reports false if the event is refused.
func (p *plainProducer) send(broker, event string, stamp time.Time) bool {
	draft := batchtest.Draft(batchtest.Events([]byte(p.id + "/" + event))...)
	draft.FirstTimestamp, draft.MaxTimestamp = stamp.UnixMilli(), stamp.UnixMilli()
	req := &kmsg.ProduceRequest{Version: 8, Acks: p.acks, TimeoutMillis: 30_000, Topics: []kmsg.ProduceRequestTopic{{
		Topic: orders, Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: p.partition, Records: batchtest.Seal(draft)}},
	}}}
	if p.acks == 0 {
		p.write(p.connect(broker), req)
		time.Sleep(400 * time.Millisecond)
		return true
	}
	return p.ask(p.connect(broker), req).(*kmsg.ProduceResponse).Topics[0].Partitions[0].ErrorCode == 0
}

func storedValues(t *testing.T, c *virtual.Cluster) (values []string) {
	reader := c.Client(kgo.ConsumeTopics(orders))
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	for ctx.Err() == nil {
		reader.PollFetches(ctx).EachRecord(func(r *kgo.Record) { values = append(values, string(r.Value)) })
	}
	return values
}

func smallLanes(config *node.Config) { config.LaneLoadBytes = 64 << 10 }

func loadUntilSplit(c *virtual.Cluster, partitions int32) {
	client := c.Client(kgo.RecordPartitioner(kgo.ManualPartitioner()), kgo.ProducerBatchCompression(kgo.NoCompression()))
	c.Await("a second lane has partitions", func() (split bool) {
		for p := range partitions {
			client.Produce(context.Background(), &kgo.Record{Topic: orders, Partition: p, Key: make([]byte, 512)}, nil)
			split = split || c.Owner(orders, p) != c.Owner(orders, 0)
		}
		return split
	})
	time.Sleep(5 * time.Second)
}

// Nothing fails. Each producer's event 1 is on its way while nodes are added and its partition gets another broker, and arrives behind event 2.
func TestNoBatchIsStoredBehindALaterOneWhenASplitChangesItsBrokerBehindADoor(t *testing.T) {
	const partitions = 8
	stamps := map[string]func(first time.Time) time.Time{
		"rising":  func(time.Time) time.Time { return time.Now() },
		"equal":   func(first time.Time) time.Time { return first },
		"falling": func(first time.Time) time.Time { return first.Add(-200 * time.Millisecond) },
	}
	for name, stamp := range stamps {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				c.Start(1, virtual.WithDoorPort, smallLanes)
				c.CreateTopic(orders, partitions)
				first := map[*plainProducer]string{}
				var all []*plainProducer
				for _, software := range []string{"librdkafka", "apache-kafka-java"} {
					for i := range int32(4 * partitions) {
						p := &plainProducer{t, c.DoorDialer(c.ClientHost()), software, fmt.Sprint(software, i), i / 4, int16(i%2 - 1), map[string]net.Conn{}}
						all, first[p] = append(all, p), p.leader()
						if p.connect(first[p]); i%4 < 2 { // for the others, event 1 is the first of all
							p.send(first[p], "0", time.Now())
						}
					}
				}
				made := time.Now()
				c.Start(2, virtual.WithDoorPort, smallLanes)
				loadUntilSplit(c, partitions)
				moved := slices.DeleteFunc(all, func(p *plainProducer) bool { return p.leader() == first[p] })
				for _, p := range moved {
					if !p.send(p.leader(), "2", stamp(made)) {
						t.Errorf("the timely event of %s is refused", p.id)
					}
					p.send(first[p], "1", made)
				}

				stored := storedValues(t, c)
				for _, p := range moved {
					if second := slices.Index(stored, p.id+"/2"); second < 0 || slices.Index(stored, p.id+"/1") > second {
						t.Errorf("with acks=%d, event 2 of %s is missing, or ahead of event 1", p.acks, p.id)
					}
				}
				if len(moved) == 0 {
					t.Error("no partition has changed brokers")
				}
			})
		})
	}
}
