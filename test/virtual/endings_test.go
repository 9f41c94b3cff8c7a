//go:build synctests

package virtual_test

import (
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/virtual"
)

func TestKafkaJSsCommitOutlivesTheStopOfItsCoordinator(t *testing.T) {
	for node := range 3 {
		t.Run(fmt.Sprint(node), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				defer c.Store.Fault(func(_ virtual.Request, fate *virtual.Fate) { fate.Latency = 60 * time.Millisecond })()
				m := startMimic(t, c, kafkaJS, new("payer"))
				for partition := range int32(dealtPartitions) {
					m.add(partition)
					m.send(partition, 0, "debit")
				}
				n, stopped := c.Nodes()[node], make(chan struct{}) // any may be named to KafkaJS
				conn, err := m.host.Dial(t.Context(), "tcp", n.Address)
				m.must(err)
				go func() {
					defer close(stopped)
					n.Stop()
				}()
				time.Sleep(20 * time.Millisecond)
				_, err = conn.Write(kmsg.NewRequestFormatter(kmsg.FormatterClientID("kafkajs")).AppendRequest(nil,
					&kmsg.EndTxnRequest{Version: 1, TransactionalID: "payer", ProducerID: m.id, ProducerEpoch: m.epoch, Commit: true}, 0))
				m.must(err)
				const headBytes, bodyBytes = 8, 6
				reply, response := make([]byte, headBytes+bodyBytes), kmsg.EndTxnResponse{Version: 1}
				_, err = io.ReadFull(conn, reply)
				<-stopped
				m.must(errors.Join(err, response.ReadFrom(reply[headBytes:])))
				m.must(kerr.ErrorForCode(response.ErrorCode))
			})
		})
	}
}

// librdkafka aborts in place of repeating an Add that was put off, and repeats the abort on a new connection if its own is closed.
func TestLibrdkafkasAbortBehindAnAddOutlivesTwoMovesAndReversesNoCommit(t *testing.T) {
	for _, added := range []bool{true, false} {
		t.Run(fmt.Sprint("added=", added), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				c.Start(3)
				c.CreateTopic("payments", dealtPartitions)
				time.Sleep(30 * time.Second) // a young cluster moves shards
				m := &mimic{t: t, cluster: c, host: c.ClientHost(), conns: map[string]net.Conn{}, txnID: new("payer")}
				m.dialect = dialect{findCoordinator: 1}
				first := m.coordinator()
				deputy := c.Launch().AwaitReady() // which has no lane
				connect := func() {
					delete(m.conns, deputy.Address)
					m.ask(deputy.Address, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "librdkafka", ClientSoftwareVersion: "2.16.1"})
				}
				connect()
				began := m.ask(deputy.Address, &kmsg.InitProducerIDRequest{Version: 1, TransactionalID: m.txnID, TransactionTimeoutMillis: 60_000}).(*kmsg.InitProducerIDResponse)
				m.must(kerr.ErrorForCode(began.ErrorCode))
				add := func() error {
					return kerr.ErrorForCode(m.ask(deputy.Address, &kmsg.AddPartitionsToTxnRequest{
						TransactionalID: "payer", ProducerID: began.ProducerID, Topics: []kmsg.AddPartitionsToTxnRequestTopic{{Topic: "payments", Partitions: []int32{0}}},
					}).(*kmsg.AddPartitionsToTxnResponse).Topics[0].Partitions[0].ErrorCode)
				}
				end := &kmsg.EndTxnRequest{TransactionalID: "payer", ProducerID: began.ProducerID, Commit: true}
				m.must(add())
				m.must(kerr.ErrorForCode(m.ask(deputy.Address, end).(*kmsg.EndTxnResponse).ErrorCode))

				move := func() {
					owner := c.Nodes()[slices.IndexFunc(c.Nodes(), func(n *virtual.Node) bool { return n.Address == first })]
					if owner == deputy {
						t.Fatal("the deputy has become the coordinator")
					}
					owner.Stop()
					time.Sleep(5 * time.Second)
					delete(m.conns, first)
					first = m.coordinator()
				}
				if move(); added {
					if err := add(); err != kerr.ConcurrentTransactions {
						t.Fatalf("an Add on a connection that is older than the coordinator gets %v", err)
					}
				}
				move()
				end.Commit = false
				_, err := m.conns[deputy.Address].Write(kmsg.NewRequestFormatter().AppendRequest(nil, end, 0))
				m.must(err)
				if _, err := m.conns[deputy.Address].Read(make([]byte, 1)); err == nil {
					t.Fatal("an abort on such a connection is answered")
				}
				connect()
				want := map[bool]error{true: kerr.UnknownProducerID, false: kerr.InvalidTxnState}[added] // the first is its success
				if err := kerr.ErrorForCode(m.ask(deputy.Address, end).(*kmsg.EndTxnResponse).ErrorCode); err != want {
					t.Errorf("its repeat gets %v, want %v", err, want)
				}
			})
		})
	}
}
