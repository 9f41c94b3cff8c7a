//go:build clients

package clients

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kmsg"

	"driftlog/test/known"
)

// A dropper stands before a node, and closes each connection that brings one kind of request, for as many times as it has left.
type dropper struct {
	key  kmsg.Key
	left atomic.Int32
}

func (d *dropper) beforeOneNode(r *rig) {
	directly(r)
	proxy := listen(r.T)
	r.firstNodes, r.nodeFlags = 1, []string{"--advertise", proxy.Addr().String()}
	go func() {
		for client, err := proxy.Accept(); err == nil; client, err = proxy.Accept() {
			go d.relay(client, r.brokers[0])
		}
	}()
}

func (d *dropper) relay(client net.Conn, address string) {
	defer client.Close()
	node, err := net.Dial("tcp", address)
	if err != nil {
		return
	}
	defer node.Close()
	go io.Copy(client, node)
	for size := uint32(0); binary.Read(client, binary.BigEndian, &size) == nil; {
		frame, _ := io.ReadAll(io.LimitReader(client, int64(size)))
		if (&kbin.Reader{Src: frame}).Int16() == d.key.Int16() && d.left.Add(-1) >= 0 {
			return
		}
		if _, err := node.Write(kbin.AppendBytes(nil, frame)); err != nil {
			return
		}
	}
}

func TestKafkaPythonGoesOnAfterADeliveryTimeout(t *testing.T) {
	forEachClient(t, among("kafka-python"), func(t *testing.T, client Client) {
		const always, patience = 1 << 30, 15 * time.Second
		appends := dropper{key: kmsg.Produce}
		r := newRig(t, 1, appends.beforeOneNode)
		producer := r.startProducer(client, Settings{"delivery.timeout.ms": "5100", "request.timeout.ms": "5000"})
		appends.left.Store(always)
		r.sendOne(producer, "given-up", valueBytes)
		appends.left.Store(0)

		acknowledged, began := func() bool { return len(producer.all(Ack)) > 0 }, time.Now()
		for n := 0; !acknowledged() && time.Since(began) < patience; n++ {
			r.must(Producer{producer.Driver}.Send(fmt.Sprint("after-", n), "x"))
			time.Sleep(time.Second)
		}
		if !acknowledged() {
			known.Shows(t, "kafka-python-stops", "it has had no ack for %v, and has sent %d requests to append", patience, -appends.left.Load())
		}
	})
}

func TestIdempotentOldSaramaFailsNoEventForARetry(t *testing.T) {
	forEachClient(t, among(oldSarama), func(t *testing.T, client Client) {
		const events, patience = 500, 20 * time.Second
		appends := dropper{key: kmsg.Produce}
		r := newRig(t, 1, appends.beforeOneNode)
		producer := r.startProducer(client, Settings{"enable.idempotence": "true"})
		r.sendOne(producer, "before", valueBytes)
		for n := range events {
			if n%100 == 0 {
				appends.left.Store(1)
			}
			r.must(Producer{producer.Driver}.Send(fmt.Sprint("during-", n), "x"))
			time.Sleep(5 * time.Millisecond) // so that some come while it backs off
		}
		sent := time.Now()
		r.waitFor("every outcome", func() bool { return len(producer.all(Ack, Failure)) > events || time.Since(sent) > patience })
		if failures := producer.all(Failure); len(failures) > 0 {
			known.Shows(t, "old-sarama-idempotent", "%s has failed with %s", failures[0].Key, failures[0].Error)
		} else if len(producer.all(Ack)) <= events {
			known.Shows(t, "old-sarama-idempotent", "it hangs")
		}
	})
}

// The race is in the client's first dial, so each try is a new producer.
func TestOldSaramaKeepsTheOrderOfItsFirstEvents(t *testing.T) {
	forEachClient(t, among(oldSarama), func(t *testing.T, client Client) {
		const tries, events = 20, 12
		r := newRig(t, 2, directly, func(r *rig) { r.firstNodes = 1 })
		for try := range tries {
			producer := r.startProducer(client, Settings{"connect.first": "false", "slow.callbacks": "true"})
			key := func(n int) string { return fmt.Sprintf("%d-%02d", try, n) }
			for n := range events {
				r.must(Producer{producer.Driver}.Send(key(n), "x"))
			}
			r.waitFor("every outcome", func() bool { return len(producer.all(Ack, Failure)) == events })
			r.stop(producer)
			acks := producer.all(Ack)
			slices.SortFunc(acks, func(a, b Report) int {
				return cmp.Or(cmp.Compare(a.Partition, b.Partition), cmp.Compare(a.Offset, b.Offset))
			})
			for i := 1; i < len(acks); i++ {
				if acks[i].Partition != acks[i-1].Partition || acks[i].Key > acks[i-1].Key {
					continue
				} else if !strings.Contains(producer.log.String(), "broker not connected") {
					t.Fatalf("%s is behind %s, though the client failed no batch itself", acks[i].Key, acks[i-1].Key)
				}
				known.Shows(t, "old-sarama-reorders", "%s is behind %s, in try %d", acks[i].Key, acks[i-1].Key, try+1)
				return
			}
		}
	})
}

func TestKafkaJSAsksForItsCoordinatorAgain(t *testing.T) {
	forEachClient(t, among("kafkajs"), func(t *testing.T, client Client) {
		questions := dropper{key: kmsg.FindCoordinator}
		r := newRig(t, 1, questions.beforeOneNode)
		questions.left.Store(1)
		consumer := r.startConsumer(client, nil)
		consumer.stopped = true // it may end by itself
		gaveUp := func() bool {
			return slices.ContainsFunc(consumer.all(Failure), func(f Report) bool { return strings.Contains(f.Error, "Failed to find group coordinator") })
		}
		r.waitFor("it to join or give up", func() bool { return consumer.holds() == 1 || gaveUp() })
		if gaveUp() {
			known.Shows(t, "kafkajs-no-coordinator", "it has stopped for good")
		}
	})
}
