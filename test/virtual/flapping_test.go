//go:build synctests

package virtual_test

import (
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/test/virtual"
)

// The node's heartbeat is over a packet, as each of its segments is. So the store seems silent to it, and its standby takes the lane before it can be stuck.
func TestANodeThatHasLostItsLaneInASilenceIsNotReadyWhileItsLargePutsFail(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		const onePacket, promised, lasting = 1400, 5 * time.Second, 15 * time.Second
		c.Start(3, shapes["three-lanes"])
		c.CreateTopic(orders, spread)
		keepAppending(t, c, spread, kgo.DisableIdempotentWrite())
		time.Sleep(10 * time.Second)
		victim := c.Owner(orders, 0)
		heal, began := c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			large := r.Bytes > onePacket || strings.HasPrefix(r.Key, format.HeartbeatsPrefix) || strings.HasPrefix(r.Key, "segments/")
			if r.Node == victim && (r.Op == store.Put || r.Op == store.Claim) && large {
				fate.Err = virtual.ErrInternal
			}
		}), time.Now()
		time.Sleep(promised)
		if c.Owner(orders, 0) == victim {
			t.Fatal("it has kept its lane")
		}
		// The first producer id that it gives out takes a small write, which lands.
		if _, err := kmsg.NewPtrInitProducerIDRequest().RequestWith(t.Context(), c.Client(kgo.SeedBrokers(victim.Address)).SeedBrokers()[0]); err != nil {
			t.Fatal(err)
		}
		for ; time.Since(began) < lasting; time.Sleep(100 * time.Millisecond) {
			if victim.Ready() {
				t.Fatalf("it passes /readyz %v into the fault", time.Since(began))
			}
		}
		heal()
		victim.AwaitReady()
	})
}
