//go:build clients

package clients

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"driftlog/internal/tools/localstore"
)

// The consumer is stopped while the events are written, so it can have them only from the last node's replicas.
func TestConsumersReadOnWhileNoLaneCanHaveAnOwner(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		followed := func(c Client) bool { return slices.Contains([]string{Java.Name, Librdkafka.Name}, c.Name) }
		forEachClient(t, followed, func(t *testing.T, client Client) {
			r := newRig(t, fewPartitions, s)
			r.waitForEveryNodeToWork()
			consumer := r.startConsumer(client, nil)
			r.waitToRead(r.produce(client, loadOf("early", eventsPerLoad), nil), consumer)
			r.waitFor("the group to commit everything", r.committedToEnd)

			r.must(consumer.cmd.Process.Signal(syscall.SIGSTOP))
			stranded := r.produce(client, loadOf("stranded", eventsPerLoad), nil)
			doomed := r.cluster.Running()
			if doomed[0] == r.coordinator() { // which in one crew owns everything
				slices.Reverse(doomed)
			}
			noPuts := localstore.Faults{Kinds: []localstore.Kind{localstore.Put}, ErrorBeforeShare: 1}
			r.must(r.cluster.Admin.SetFaults(r.ctx, localstore.Everyone, noPuts))
			for _, node := range doomed[1:] {
				node.Kill()
			}
			r.must(consumer.cmd.Process.Signal(syscall.SIGCONT))
			r.waitToRead(stranded, consumer)

			r.must(r.cluster.Admin.SetFaults(r.ctx, localstore.Everyone, localstore.Faults{}))
			r.waitToRead(r.produce(client, loadOf("late", eventsPerLoad), nil), consumer)
			r.waitFor("the group to commit everything", r.committedToEnd)
			if lost := consumer.gaveUp(); lost > 0 {
				t.Errorf("the consumer gave up %d partitions", lost)
			}
			r.stop(consumer)
		})
	})
}

// franz-go logs each partition that is refused, and doubles its wait for it. With -v this prints how late it then is.
func TestStockFranzGoDoesNotBackOffThroughAnOutageOfTheStore(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		const outage = 10 * time.Second // after which its wait would be the longest
		r := newRig(t, fewPartitions, s)
		r.must(FranzGo.Install())
		r.waitForEveryNodeToWork()
		consumer := r.startConsumer(FranzGo, nil)
		r.waitToRead(r.produce(FranzGo, loadOf("early", eventsPerLoad), nil), consumer)
		r.must(r.cluster.Admin.SetFaults(r.ctx, localstore.Everyone, localstore.Faults{Outage: localstore.Hang}))
		time.Sleep(outage)
		r.must(r.cluster.Admin.SetFaults(r.ctx, localstore.Everyone, localstore.Faults{}))
		acks := r.produce(FranzGo, loadOf("late", eventsPerLoad), nil)
		r.waitToRead(acks, consumer)
		events := consumer.all(Event)
		t.Logf("the last event was read %d ms after the last ack", events[len(events)-1].UnixMillis-acks[len(acks)-1].UnixMillis)
		r.stop(consumer)
		r.wantMatch(consumer.log.String(), "topic id issues")
	})
}
