//go:build synctests

package virtual_test

import (
	"net"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/virtual"
)

// A request that its client has given up on comes on a connection from before its repeat, and is not sent again. A successor's is.
func TestALateInitProducerIDFencesNobodyAndARepeatedOneDoes(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		m := startMimic(t, c, oldSarama, new("payer"))
		init := func(on *mimic, n *virtual.Node) error {
			r := on.ask(n.Address, &kmsg.InitProducerIDRequest{Version: 1, TransactionalID: m.txnID, TransactionTimeoutMillis: 60_000}).(*kmsg.InitProducerIDResponse)
			if r.ErrorCode == 0 && on == m {
				m.id, m.epoch = r.ProducerID, r.ProducerEpoch
			}
			return kerr.ErrorForCode(r.ErrorCode)
		}
		commit := func() error {
			end := &kmsg.EndTxnRequest{Version: 2, TransactionalID: *m.txnID, ProducerID: m.id, ProducerEpoch: m.epoch, Commit: true}
			return kerr.ErrorForCode(m.ask(m.coordinator(), end).(*kmsg.EndTxnResponse).ErrorCode)
		}
		for _, n := range c.Nodes() {
			left := *m
			left.conns, m.conns = map[string]net.Conn{}, map[string]net.Conn{}
			left.ask(n.Address, &kmsg.ApiVersionsRequest{})
			time.Sleep(30 * time.Second)
			m.must(init(m, n))
			m.add(0)
			if err := init(&left, n); !kerr.IsRetriable(err) {
				t.Errorf("at %v, the late request gets %v", n, err)
			}
			m.must(commit())

			time.Sleep(time.Second)
			m.must(init(&left, n))
			if err := commit(); err != kerr.ProducerFenced {
				t.Fatalf("after a successor's repeat at %v, a commit gets %v", n, err)
			}
		}
	})
}
