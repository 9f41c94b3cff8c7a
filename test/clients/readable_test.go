//go:build clients

package clients

import (
	"slices"
	"syscall"
	"testing"

	"driftlog/internal/localstore"
)

// The consumer is stopped while the events are written, so it can have them only from the last node's copy or mirrors.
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
