//go:build synctests

package virtual_test

import (
	"errors"
	"fmt"
	"net"
	"os"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/kafka/compat"
	"driftlog/test/virtual"
)

// A producer that has started again from its seeds is connected to a node that has seen neither its request nor its lookup.
func TestLibrdkafkaIsWokenByANodeThatKnowsNothingOfItsTransaction(t *testing.T) {
	for first := range 3 {
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				nodes := c.Start(3)
				c.CreateTopic("payments", dealtPartitions)
				time.Sleep(30 * time.Second) // a young cluster moves shards
				added, asked, stranger := nodes[first], nodes[(first+1)%3], nodes[(first+2)%3]
				m := &mimic{t: t, cluster: c, host: c.ClientHost(), conns: map[string]net.Conn{}, txnID: new("payer")}
				connect := func(n *virtual.Node) net.Conn {
					delete(m.conns, n.Address)
					m.ask(n.Address, &kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "librdkafka", ClientSoftwareVersion: "2.16.0"})
					return m.conns[n.Address]
				}
				staysOpen := func(conn net.Conn) bool {
					conn.SetReadDeadline(time.Now().Add(2 * compat.SilencePatience))
					_, err := conn.Read(make([]byte, 1))
					return errors.Is(err, os.ErrDeadlineExceeded)
				}
				conn := connect(added)
				began := m.ask(added.Address, &kmsg.InitProducerIDRequest{Version: 1, TransactionalID: m.txnID, TransactionTimeoutMillis: 60_000}).(*kmsg.InitProducerIDResponse)
				m.must(kerr.ErrorForCode(began.ErrorCode))
				add := &kmsg.AddOffsetsToTxnRequest{TransactionalID: "payer", ProducerID: began.ProducerID, ProducerEpoch: began.ProducerEpoch, Group: "readers"}
				m.must(kerr.ErrorForCode(m.ask(added.Address, add).(*kmsg.AddOffsetsToTxnResponse).ErrorCode))
				conn.Close()
				time.Sleep(2 * compat.WakingTime)
				if conn = connect(stranger); !staysOpen(conn) {
					t.Fatal("a connection is closed, though the producer may have died")
				}

				connect(asked)
				m.ask(asked.Address, &kmsg.FindCoordinatorRequest{Version: 2, CoordinatorType: 1, CoordinatorKey: "payer"})
				time.Sleep(time.Second)
				if asked.Kill(); staysOpen(conn) {
					t.Error("it is left asleep")
				}
			})
		})
	}
}
