//go:build clients

package clients

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"driftlog/internal/tools/localcluster"
	"driftlog/internal/tools/localstore"
)

const (
	manyPartitions = 512
	fewPartitions  = 12
	eventsPerLoad  = 3000
	// saramaQuestions is how many it asks of each partition as it starts: for the commit, the end and the beginning.
	saramaQuestions = 3
)

// patienceWith is longer for Sarama alone, by the store's quickest answer for each question that it asks in
// series as it joins. No node could save it that: see TestSaramaAsksAboutOnePartitionAtATime.
func patienceWith(client Client) time.Duration {
	if client.Name == "sarama" {
		const joins = 3 // at first, after the death, and to resume
		return patience + joins*saramaQuestions*manyPartitions*localstore.DefaultLatency.Min
	}
	return patience
}

// manyPartitionsFor spares an old Sarama those minutes, which the newest has already shown.
func manyPartitionsFor(client Client) int {
	if client.Name == oldSarama {
		return 2 * fewPartitions
	}
	return manyPartitions
}

// settingsAcrossADeath are a producer's stock ones, but for a fault of KafkaJS's own: see own_faults_test.go.
func settingsAcrossADeath(client Client) Settings {
	if client.Name == "kafkajs" {
		return patientKafkaJS
	}
	return nil
}

// excusedAcrossADeath is the start of an error that a consumer reports whatever the living nodes do.
func excusedAcrossADeath(client Client) string {
	if client.Name == "franz-go-1.18.1" { // it does not retry a refused connection to its coordinator, and joins anew
		return "unable to join group session: unable to dial"
	}
	return ""
}

func TestGroupSharesATopicAndResumesFromItsCommits(t *testing.T) {
	forEachClient(t, anyClient, func(t *testing.T, client Client) {
		r := newRig(t, manyPartitionsFor(client))
		first, second := r.startConsumer(client, nil), r.startConsumer(client, nil)
		r.waitForEqualShares(first, second)
		acks := r.produce(client, loadOf("early", eventsPerLoad), nil)
		r.wantSendOrder(acks)
		r.waitToRead(acks, first, second)
		r.waitFor("the group to commit everything", r.committedToEnd)
		r.stop(first, second)
		r.wantResumeAtEnd(client)
	})
}

// The node that dies leads a share of the partitions. Unless it is a member, it also owns a lane and is the group's coordinator.
func TestClientsCarryOnAcrossANodesDeath(t *testing.T) {
	carryOn := func(t *testing.T, s shape, victim role, able func(Client) bool) {
		const eventsPerSecond, acksPerPhase = 300, 1500
		forEachClient(t, able, func(t *testing.T, client Client) {
			r := newRigWithin(t, manyPartitionsFor(client), patienceWith(client), s)
			consumer, producer := r.startConsumer(client, nil), r.startProducer(client, settingsAcrossADeath(client))
			consumer.excused = excusedAcrossADeath(client)
			r.waitForEqualShares(consumer)
			stopSending := r.keepSending(producer, Load{Name: "steady", PerSecond: eventsPerSecond, ValueBytes: valueBytes})
			r.waitFor("events to flow", func() bool { return len(consumer.all(Event)) >= acksPerPhase })

			victim(r).Kill()
			outcomesBefore := len(producer.all(Ack, Failure))
			r.waitFor("more acks", func() bool { return len(producer.all(Ack, Failure)) >= outcomesBefore+acksPerPhase })
			acks := r.finish(producer, stopSending())

			r.waitToRead(acks, consumer)
			r.waitFor("the group to commit everything", r.committedToEnd)
			r.stop(consumer) // which fails at any other error
			if failures := consumer.all(Failure); len(failures) > 0 {
				r.shows("old-franz-go-rejoins", "%s", failures[0].Error)
			}
			if client.Idempotent {
				r.wantSendOrder(acks)
				r.wantStored(len(acks))
				r.wantNoSequenceErrors(producer)
			}
			r.wantResumeAtEnd(client)
		})
	}
	inEachRole(t, func(t *testing.T, s shape, victim role) { carryOn(t, s, victim, anyClient) })
	t.Run("door", func(t *testing.T) { carryOn(t, behindADoor, (*rig).coordinator, among("franz-go-1.18.1")) })
}

func TestBatchesKeepTheirCodec(t *testing.T) {
	forEachClient(t, anyClient, func(t *testing.T, client Client) {
		r := newRig(t, 1)
		var acks []Report
		for _, codec := range client.Codecs {
			acks = append(acks, r.produce(client, loadOf(codec, 100), Settings{"compression.type": codec})...)
		}
		consumer := r.startConsumer(client, nil)
		r.waitToRead(acks, consumer)
		r.stop(consumer)
		r.wantCodecsNamedByKeys(len(acks))
	})
}

func TestCooperativeMemberGivesUpOnlyWhatMoves(t *testing.T) {
	forEachClient(t, func(c Client) bool { return c.Cooperative != nil }, func(t *testing.T, client Client) {
		r := newRig(t, fewPartitions)
		first := r.startConsumer(client, client.Cooperative)
		r.waitForEqualShares(first)
		second := r.startConsumer(client, client.Cooperative)
		r.waitForEqualShares(first, second)
		r.waitToRead(r.produce(client, loadOf("shared", 200), nil), first, second)
		r.stop(second)
		r.waitForEqualShares(first)
		if got := first.gaveUp(); got != fewPartitions/2 {
			t.Errorf("the first member gave up %d of %d partitions", got, fewPartitions)
		}
		r.stop(first)
	})
}

func TestStaticMemberReturnsWithoutARebalance(t *testing.T) {
	as := func(instance string) Settings {
		// Older clients' default session of 10 s may pass before a busy machine has started the next process.
		return Settings{"group.instance.id": instance, "session.timeout.ms": "45000"}
	}
	forEachClient(t, func(c Client) bool { return c.Static }, func(t *testing.T, client Client) {
		r := newRig(t, fewPartitions)
		steady := r.startConsumer(client, as("steady"))
		r.waitForEqualShares(steady)
		crashing := r.startConsumer(client, as("crashing"))
		r.waitForEqualShares(steady, crashing)
		// A cooperative member has its share a generation before the other does, and is told of that last one too.
		r.waitFor("the first member to finish the rebalance", func() bool {
			changes := steady.all(Assigned, Revoked)
			return changes[len(changes)-1].Kind == Assigned
		})
		changesBefore := len(steady.all(Assigned, Revoked))

		crashing.stopped = true
		crashing.Kill()
		returned := r.startConsumer(client, as("crashing"))
		r.waitForEqualShares(steady, returned)
		r.waitToRead(r.produce(client, loadOf("later", 200), nil), steady, returned)
		if changes := steady.all(Assigned, Revoked)[changesBefore:]; len(changes) > 0 {
			t.Errorf("the other member saw a rebalance: %+v", changes)
		}
		r.stop(steady, returned)
	})
}

// keepSending runs a load until the returned function is called, which says how many events were sent.
func (r *rig) keepSending(producer *recorder, load Load) (stop func() int) {
	ctx, cancel := context.WithCancel(r.ctx)
	sent := make(chan int, 1)
	go func() {
		count, _ := Producer{producer.Driver}.Run(ctx, load) // it fails only if the driver dies, which waitFor notices
		sent <- count
	}()
	return func() int {
		cancel()
		return <-sent
	}
}

func (r *rig) coordinator() *localcluster.Node {
	r.Helper()
	coordinator := r.admin.FindGroupCoordinators(r.ctx, r.name)[r.name]
	r.must(coordinator.Err)
	for _, node := range r.cluster.Running() {
		if node.KafkaAddr == coordinator.Host+":"+strconv.Itoa(int(coordinator.Port)) {
			return node
		}
	}
	r.Fatal("the group's coordinator is none of the nodes")
	return nil
}

// wantResumeAtEnd checks that a new member of the group, which has committed everything, reads just what comes next.
func (r *rig) wantResumeAtEnd(client Client) {
	r.Helper()
	acks := r.produce(client, loadOf("late", eventsPerLoad), nil)
	consumer := r.startConsumer(client, nil)
	r.waitToRead(acks, consumer)
	r.stop(consumer)
	if read := len(consumer.all(Event)); read != len(acks) {
		r.Errorf("a new member read %d events, but only %d came after the commits", read, len(acks))
	}
}

// wantSendOrder checks the acks of one load.
func (r *rig) wantSendOrder(acks []Report) {
	r.Helper()
	// Of two keys in one load, the shorter is the earlier.
	bySendOrder := func(a, b Report) int { return cmp.Or(cmp.Compare(len(a.Key), len(b.Key)), cmp.Compare(a.Key, b.Key)) }
	next := map[int32]int64{}
	for _, ack := range slices.SortedFunc(slices.Values(acks), bySendOrder) {
		if ack.Offset < next[ack.Partition] {
			r.Fatalf("%s is at %+v, ahead of an event sent before it\n%s", ack.Key, placeOf(ack), r.causesOfRetries())
		}
		next[ack.Partition] = ack.Offset + 1
	}
}

func (r *rig) wantStored(want int) {
	r.Helper()
	ends, err := r.admin.ListEndOffsets(r.ctx, r.name)
	r.must(cmp.Or(err, ends.Error()))
	stored := 0
	for _, end := range ends[r.name] {
		stored += int(end.Offset)
	}
	if stored != want {
		r.Errorf("the topic holds %d events, but %d were acknowledged", stored, want)
	}
}

// wantNoSequenceErrors reads a stopped producer's log: clients recover from these errors unseen, at the risk of duplicates.
func (r *rig) wantNoSequenceErrors(producer *recorder) {
	r.Helper()
	for line := range strings.Lines(producer.log.String()) {
		words := strings.NewReplacer("_", "", " ", "").Replace(strings.ToLower(line))
		if strings.Contains(words, "outofordersequence") || strings.Contains(words, "unknownproducerid") {
			r.Fatalf("%s logged: %s", producer.name, line)
		}
	}
}

// wantCodecsNamedByKeys is needed because a client that thinks a broker too old for a codec sends
// plain batches, and says nothing.
func (r *rig) wantCodecsNamedByKeys(events int) {
	r.Helper()
	reader := r.connect(kgo.ConsumeTopics(r.name))
	for read := 0; read < events; {
		fetches := reader.PollFetches(r.ctx)
		r.must(fetches.Err())
		for _, event := range fetches.Records() {
			codec, _, _ := strings.Cut(string(event.Key), "-")
			if got := event.Attrs.CompressionType(); got != codecNumbers[codec] {
				r.Fatalf("%s is in a batch with codec %d", event.Key, got)
			}
			read++
		}
	}
}
