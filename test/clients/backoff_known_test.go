//go:build clients

package clients

import (
	"fmt"
	"net"
	"testing"
	"time"

	"driftlog/internal/tools/localcluster"
	"driftlog/test/chaos/network"
	"driftlog/test/known"
)

// Each dial lengthens librdkafka's wait before its next of that broker, even one that works. The cuts are too short for any node to notice.
func TestAStockLibrdkafkaConsumerReadsInTimeOnceClientsCanReachANodeAgain(t *testing.T) {
	const partitions, cuts, cutLasts, apart, watched = 24, 2, 100 * time.Millisecond, 2 * time.Second, time.Second
	r := newRig(t, partitions, directly)
	r.must(Librdkafka.Install())
	var paths network.Network
	node, err := r.cluster.NewNode()
	r.must(err)
	advertised, err := r.cluster.FreeAddress()
	r.must(err)
	proxy, err := paths.Listen(r.ctx, network.Proxy{
		Party: node.Name, Address: advertised, Target: func() string { return node.KafkaAddr }, Caller: func(net.Conn) string { return network.Clients },
	})
	r.must(err)
	defer proxy.Close()
	node.Flags = []string{"--advertise", advertised}
	r.must(localcluster.StartNodes(r.ctx, node))
	r.waitForCrew()
	consumer, producer := r.startConsumer(Librdkafka, nil), r.startProducer(Librdkafka, Librdkafka.Recommended)
	r.waitToRead(r.produce(Librdkafka, loadOf("early", eventsPerLoad), nil), consumer)

	path := network.Path{From: network.Clients, To: node.Name}
	for i := range cuts {
		time.Sleep(time.Duration(min(i, 1)) * apart)
		paths.Cut(network.Reset, path)
		time.Sleep(cutLasts)
		paths.Heal(path)
	}
	sent := 0
	for began := time.Now(); time.Since(began) < watched; time.Sleep(10 * time.Millisecond) {
		key := fmt.Sprint("late-", sent)
		r.must(Producer{producer.Driver}.Send(key, Load{ValueBytes: valueBytes}.Value(key)))
		sent++
	}
	acks := r.finish(producer, sent)
	r.waitToRead(acks, consumer)

	readAt := map[place]int64{}
	for _, event := range consumer.all(Event) {
		readAt[placeOf(event)] = event.UnixMillis
	}
	var slowest time.Duration
	for _, ack := range acks {
		slowest = max(slowest, time.Duration(readAt[placeOf(ack)]-ack.UnixMillis)*time.Millisecond)
	}
	if slowest > 2*time.Second {
		known.Shows(t, "librdkafka-backs-off", "an event that was sent after the last cut was read %v after its ack", slowest)
	}
}
