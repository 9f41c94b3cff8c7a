//go:build synctests

package virtual_test

import (
	"errors"
	"fmt"
	"io"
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
