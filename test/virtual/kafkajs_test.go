//go:build synctests

package virtual_test

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/batch/batchtest"
	"driftlog/test/known"
	"driftlog/test/virtual"
	"driftlog/test/virtual/network"
)

// A dialect is the versions by which nodes know a client.
type dialect struct {
	software                       string
	metadata, findCoordinator, txn int16
}

var kafkaJS, oldSarama = dialect{"", 6, 2, 1}, dialect{"sarama", 7, 1, 0}

const dealtPartitions, manyPartitions = 3, 24

// A mimic is an idempotent producer with one connection to each node, for all its requests, as KafkaJS and old Sarama have.
type mimic struct {
	dialect
	t         *testing.T
	cluster   *virtual.Cluster
	host      *network.Host
	conns     map[string]net.Conn
	txnID     *string
	id        int64
	epoch     int16
	sequences [manyPartitions]int32
}

func startMimic(t *testing.T, c *virtual.Cluster, d dialect, txnID *string) *mimic {
	c.Start(3)
	c.CreateTopic("payments", dealtPartitions)
	time.Sleep(30 * time.Second) // a young cluster moves partitions
	m := &mimic{dialect: d, t: t, cluster: c, host: c.ClientHost(), conns: map[string]net.Conn{}, txnID: txnID}
	at := m.leader(0)
	if txnID != nil {
		at = m.coordinator()
	}
	r := m.ask(at, &kmsg.InitProducerIDRequest{Version: 1, TransactionalID: txnID, TransactionTimeoutMillis: 60_000}).(*kmsg.InitProducerIDResponse)
	m.must(kerr.ErrorForCode(r.ErrorCode))
	m.id, m.epoch = r.ProducerID, r.ProducerEpoch
	return m
}

func (m *mimic) must(err error) {
	if m.t.Helper(); err != nil {
		m.t.Fatal(err)
	}
}

func (m *mimic) ask(address string, request kmsg.Request) kmsg.Response {
	m.t.Helper()
	if m.conns[address] == nil {
		conn, err := m.host.Dial(m.t.Context(), "tcp", address)
		m.must(err)
		if m.conns[address] = conn; m.software != "" {
			m.ask(address, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: m.software, ClientSoftwareVersion: "dev"})
		}
	}
	conn, size := m.conns[address], uint32(0)
	_, err := conn.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("payer")).AppendRequest(nil, request, 0))
	m.must(err)
	m.must(binary.Read(conn, binary.BigEndian, &size))
	reply, response := make([]byte, size), request.ResponseKind()
	_, err = io.ReadFull(conn, reply)
	m.must(err)
	m.must(response.ReadFrom(reply[4:]))
	return response
}

func (m *mimic) seed() string { return m.cluster.Nodes()[0].Address }

func (m *mimic) leader(partition int32) string {
	r := m.ask(m.seed(), &kmsg.MetadataRequest{Version: m.metadata}).(*kmsg.MetadataResponse)
	b := r.Brokers[slices.IndexFunc(r.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == r.Topics[0].Partitions[partition].Leader })]
	return net.JoinHostPort(b.Host, strconv.Itoa(int(b.Port)))
}

func (m *mimic) coordinator() string {
	r := m.ask(m.seed(), &kmsg.FindCoordinatorRequest{Version: m.findCoordinator, CoordinatorKey: *m.txnID, CoordinatorType: 1}).(*kmsg.FindCoordinatorResponse)
	return net.JoinHostPort(r.Host, strconv.Itoa(int(r.Port)))
}

func (m *mimic) add(partition int32) {
	m.t.Helper()
	r := m.ask(m.coordinator(), &kmsg.AddPartitionsToTxnRequest{
		Version: m.txn, TransactionalID: *m.txnID, ProducerID: m.id, ProducerEpoch: m.epoch,
		Topics: []kmsg.AddPartitionsToTxnRequestTopic{{Topic: "payments", Partitions: []int32{partition}}},
	}).(*kmsg.AddPartitionsToTxnResponse)
	m.must(kerr.ErrorForCode(r.Topics[0].Partitions[0].ErrorCode))
}

func (m *mimic) abort() {
	m.t.Helper()
	r := m.ask(m.coordinator(), &kmsg.EndTxnRequest{Version: m.txn, TransactionalID: *m.txnID, ProducerID: m.id, ProducerEpoch: m.epoch}).(*kmsg.EndTxnResponse)
	m.must(kerr.ErrorForCode(r.ErrorCode))
}

// produce makes one attempt with an event that has no key. It leaves the sequence as it is.
func (m *mimic) produce(partition int32, value string) error {
	const transactionalFlag = 0x10
	b := batchtest.Draft(kmsg.Record{Value: []byte(value)})
	if b.PartitionLeaderEpoch, b.ProducerID, b.ProducerEpoch, b.FirstSequence = 0, m.id, m.epoch, m.sequences[partition]; m.txnID != nil {
		b.Attributes = transactionalFlag
	}
	r := m.ask(m.leader(partition), &kmsg.ProduceRequest{Version: 7, TransactionID: m.txnID, Acks: -1, TimeoutMillis: 30_000, Topics: []kmsg.ProduceRequestTopic{{
		Topic: "payments", Partitions: []kmsg.ProduceRequestTopicPartition{{Partition: partition, Records: batchtest.Seal(b)}},
	}}}).(*kmsg.ProduceResponse)
	return kerr.ErrorForCode(r.Topics[0].Partitions[0].ErrorCode)
}

// send makes KafkaJS's six attempts, each so many partitions on from the last.
func (m *mimic) send(partition, step int32, value string) (refusals int) {
	m.t.Helper()
	for ; refusals < 6; refusals, partition = refusals+1, (partition+step)%dealtPartitions {
		err := m.produce(partition, value)
		if !kerr.IsRetriable(err) {
			m.must(err)
			m.sequences[partition]++
			return refusals
		}
		time.Sleep(300 * time.Millisecond << refusals)
	}
	m.t.Fatalf("%s has run out of attempts", value)
	return refusals
}

// loseLeader ends the node, and backs off as KafkaJS does.
func (m *mimic) loseLeader(end func(*virtual.Node)) {
	nodes, leader := m.cluster.Nodes(), m.leader(0)
	end(nodes[slices.IndexFunc(nodes, func(n *virtual.Node) bool { return n.Address == leader })])
	delete(m.conns, leader)
	time.Sleep(300 * time.Millisecond)
}

func (m *mimic) stored() (events int64) {
	admin := m.cluster.Client().Admin()
	m.cluster.Await("the ends", func() bool {
		ends, err := admin.ListEndOffsets(m.t.Context(), "payments")
		events = 0
		for _, end := range ends["payments"] {
			events += end.Offset
		}
		return err == nil && ends.Error() == nil
	})
	return events
}

// KafkaJS lets its next send overtake one that is refused, and Sarama 1.38 cannot retry at all.
func TestTheBatchAfterAnAbortIsTakenAtItsFirstTryAndALateOneIsNot(t *testing.T) {
	for name, d := range map[string]dialect{"kafkajs": kafkaJS, "sarama-1.38": oldSarama} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				m := startMimic(t, c, d, new("payer"))
				for range 3 {
					for partition := range int32(dealtPartitions) {
						m.add(partition)
						m.must(m.produce(partition, "sound"))
						m.sequences[partition]++
					}
					m.abort()
				}

				m.add(0)
				abandoned := *m
				m.conns = map[string]net.Conn{}
				m.abort()
				m.add(0)
				if err := abandoned.produce(0, "late"); err == nil {
					t.Error("a batch on the connection that was left joins the next transaction")
				}
			})
		})
	}
}

func TestAnEventThatKafkaJSDealsAgainAfterAFaultIsStoredOnce(t *testing.T) {
	for name, loseAck := range map[string]func(*mimic){
		"kill": func(m *mimic) {
			m.must(m.produce(0, "E"))
			m.loseLeader((*virtual.Node).Kill)
		},
		"outage": func(m *mimic) {
			heal := m.cluster.Store.Fault(func(_ virtual.Request, fate *virtual.Fate) { fate.Latency = 6 * time.Second })
			if err := m.produce(0, "E"); err != kerr.RequestTimedOut {
				m.t.Fatalf("with a slow store it gets %v", err)
			}
			heal()
			time.Sleep(5 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				m := startMimic(t, c, kafkaJS, nil)
				loseAck(m)
				m.send(1, 1, "E")
				m.send(0, 0, "F")
				if events := m.stored(); events != 2 {
					t.Errorf("%d events are stored of 2", events)
				}
			})
		})
	}
}

func TestANewEventOfKafkaJSThatIsLikeTheLastIsStored(t *testing.T) {
	for name, test := range map[string]struct {
		end      func(*virtual.Node)
		step     int32
		refusals int
	}{
		"reconnected": {func(*virtual.Node) {}, 1, 0},
		"stopped":     {(*virtual.Node).Stop, 1, 0},
		"killed":      {(*virtual.Node).Kill, 1, 2},
		"chosen":      {(*virtual.Node).Kill, 0, 1},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				m := startMimic(t, c, kafkaJS, nil)
				m.send(0, 1, "ping")
				m.loseLeader(test.end)
				if refusals, events := m.send(1, test.step, "ping"), m.stored(); events != 2 || refusals > test.refusals {
					t.Errorf("%d events are stored of 2, after %d refusals", events, refusals)
				}
			})
		})
	}
}

// Nodes see just what they see of a producer that connects again for each event: see journal/bugs/kafkajs-unkeyed-duplicates.md.
func TestAnEventThatKafkaJSDealsAgainAfterABrokenConnectionIsStoredOnce(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		known.Expect(t, "kafkajs-unkeyed-duplicates")
		m := startMimic(t, c, kafkaJS, nil)
		m.must(m.produce(0, "E"))
		m.loseLeader(func(n *virtual.Node) { m.conns[n.Address].Close() })
		if m.send(1, 1, "E"); m.stored() > 1 {
			known.Shows(t, "kafkajs-unkeyed-duplicates", "two partitions have the event")
		}
	})
}

// The first send could not connect, so no node has seen it. KafkaJS has given its sequence to the second.
func TestASendOfKafkaJSDoesNotOvertakeOneThatMetADeadNode(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		known.Expect(t, "kafkajs-overlapping-sends")
		m := startMimic(t, c, kafkaJS, nil)
		m.loseLeader((*virtual.Node).Kill)
		if m.send(0, 0, "second"); m.produce(0, "first") == nil {
			known.Shows(t, "kafkajs-overlapping-sends", "the first is stored behind the second")
		}
	})
}

func TestKafkaJSOnManyPartitionsIsRefusedAtOnceAndOnlyWhatCouldBeARetry(t *testing.T) {
	for name, test := range map[string]struct {
		values int
		next   string
		want   error
	}{
		"a retry":                    {manyPartitions, "23", kerr.UnknownServerError},
		"like an event of long ago":  {manyPartitions, "9", nil},
		"a producer with few values": {20, "3", nil},
	} {
		t.Run(name, func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				m := startMimic(t, c, kafkaJS, nil)
				_, err := c.Client().Admin().UpdatePartitions(t.Context(), manyPartitions, "payments")
				m.must(err)
				time.Sleep(30 * time.Second)
				for i := range manyPartitions {
					m.send(int32(i), 0, strconv.Itoa(i%test.values))
				}
				m.loseLeader((*virtual.Node).Kill)
				if err := m.produce(0, test.next); err != test.want {
					t.Errorf("it gets %v, want %v", err, test.want)
				}
			})
		})
	}
}
