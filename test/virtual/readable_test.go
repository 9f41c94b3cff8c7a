//go:build synctests

package virtual_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/internal/format"
	"driftlog/internal/store"
	"driftlog/test/virtual"
)

// readsFirstEvent is a new reader of partition 0. It asks one node where that is, and fetches there once.
func readsFirstEvent(ctx context.Context, c *virtual.Cluster, entry *virtual.Node) bool {
	asker := c.Client(kgo.SeedBrokers(entry.Address))
	defer asker.Kill()
	layout, err := (&kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: new(orders)}}}).RequestWith(ctx, asker.SeedBrokers()[0])
	if err != nil || len(layout.Topics[0].Partitions) == 0 {
		return false
	}
	topic := layout.Topics[0]
	i := slices.IndexFunc(layout.Brokers, func(b kmsg.MetadataResponseBroker) bool { return b.NodeID == topic.Partitions[0].Leader })
	if i < 0 {
		return false
	}
	reader := c.Client(kgo.SeedBrokers(net.JoinHostPort(layout.Brokers[i].Host, strconv.Itoa(int(layout.Brokers[i].Port)))))
	defer reader.Kill()
	fetch, partition := kmsg.NewPtrFetchRequest(), kmsg.NewFetchRequestTopicPartition()
	fetch.MaxWaitMillis, fetch.MinBytes, partition.PartitionMaxBytes = 250, 1, 1<<20
	fetch.Topics = []kmsg.FetchRequestTopic{{Topic: orders, TopicID: topic.TopicID, Partitions: []kmsg.FetchRequestTopicPartition{partition}}}
	got, err := fetch.RequestWith(ctx, reader.SeedBrokers()[0])
	return err == nil && len(got.Topics) > 0 && len(got.Topics[0].Partitions[0].RecordBatches) > 0
}

// Whichever node is the first one's successor, it is among those that fail next, or else the only one left.
func TestAnEventIsReadableWithinTwoSecondsThoughOwnersFreezeInTurn(t *testing.T) {
	for gap := 350 * time.Millisecond; gap <= time.Second; gap += 300 * time.Millisecond {
		t.Run(fmt.Sprint(gap), func(t *testing.T) {
			virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
				nodes := c.Start(4, shapes["three-lanes"])
				c.CreateTopic(orders, spread)
				time.Sleep(5 * time.Second)
				owner := c.Owner(orders, 0)
				others := slices.DeleteFunc(nodes, func(n *virtual.Node) bool { return n == owner })
				appendToEach(t, placingProducer(c), orders, 1, "", nil)

				acked, read := time.Now(), make(chan struct{}, 100)
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
				defer cancel()
				defer owner.Freeze()()
				go func() {
					for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
						go func() {
							if readsFirstEvent(ctx, c, others[0]) {
								read <- struct{}{}
							}
						}()
					}
				}()
				time.Sleep(gap)
				for _, n := range others[1:] {
					defer n.Freeze()()
				}
				select {
				case <-read:
				case <-ctx.Done():
				}
				if took := time.Since(acked); took > 2*time.Second {
					t.Errorf("it was read after %v", took)
				}
				cancel()
				time.Sleep(time.Second) // for the other readers
			})
		})
	}
}

// heartbeatsOf collects so many of a node's, with every node kept on alert.
func heartbeatsOf(t *testing.T, c *virtual.Cluster, n *virtual.Node, count int) (key string, objects [][]byte) {
	t.Helper()
	if err := c.Store.Objects.Put(t.Context(), format.KnockKey, [][]byte{format.EncodeKnock(format.NewNonce())}); err != nil {
		t.Fatal(err)
	}
	c.Await("the node has written its heartbeats", func() bool {
		listed, _ := c.Store.Objects.List(t.Context(), format.HeartbeatsPrefix, "", store.MaxListKeys) // a list in memory cannot fail
		for _, o := range listed {
			object, _ := c.Store.Objects.Get(t.Context(), o.Key, store.Range{})
			known := slices.ContainsFunc(objects, func(other []byte) bool { return bytes.Equal(other, object) })
			if h, err := format.DecodeHeartbeat(object); err == nil && h.Statement.Address() == n.Address && !known {
				key, objects = o.Key, append(objects, object)
			}
		}
		return len(objects) > count
	})
	return key, objects[:count]
}

// The store had failed those puts, and applies them all the same.
func TestAnEventIsReadableWithinTwoSecondsThoughItsDeadOwnersHeartbeatsLandLate(t *testing.T) {
	virtual.Run(t, func(t *testing.T, c *virtual.Cluster) {
		c.Start(3, shapes["three-lanes"])
		c.CreateTopic(orders, spread)
		time.Sleep(5 * time.Second)
		owner := c.Owner(orders, 0)
		key, late := heartbeatsOf(t, c, owner, 12)
		appendToEach(t, placingProducer(c), orders, 1, "", nil)

		acked := time.Now()
		owner.Kill()
		c.Store.Fault(func(r virtual.Request, fate *virtual.Fate) {
			if r.Op == store.Put || r.Op == store.Claim {
				fate.Err = virtual.ErrInternal
			}
		})
		go func() {
			for _, object := range late {
				time.Sleep(250 * time.Millisecond)
				_ = c.Store.Objects.Put(t.Context(), key, [][]byte{object}) // which fails only once the test has ended
			}
		}()
		c.Await("the event is read", func() bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return readsFirstEvent(ctx, c, c.Nodes()[0])
		})
		if took := time.Since(acked); took > 2*time.Second {
			t.Errorf("it was read after %v", took)
		}
	})
}
