//go:build clients

package clients

import (
	"cmp"
	"fmt"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

func (r *rig) appendKeys(prefix string, count int) {
	r.Helper()
	var records []*kgo.Record
	for i := range count {
		records = append(records, &kgo.Record{Topic: r.name, Key: fmt.Append(nil, prefix, i), Value: []byte("v")})
	}
	r.must(r.connect().ProduceSync(r.ctx, records...).FirstErr())
}

// The consumer stands still meanwhile, so the new topic is past its position before it can notice anything.
// These clients check their positions by leader epochs. For the others, see the known bug remade-topic-skipped.
func TestAConsumerBehindADoorSkipsNothingOfATopicThatIsMadeAgain(t *testing.T) {
	const before, after = 10, 30
	forEachClient(t, among(Java.Name, "java-2.8.2", Librdkafka.Name, "kafka-python"), func(t *testing.T, client Client) {
		r := newRig(t, 1, behindADoor, func(r *rig) { r.firstNodes = 1 })
		r.appendKeys("old", before)
		consumer := r.startConsumer(client, nil)
		r.waitFor("the first topic to be read", func() bool { return distinct(consumer, "old") == before })

		r.must(consumer.cmd.Process.Signal(syscall.SIGSTOP))
		_, err := r.admin.DeleteTopic(r.ctx, r.name)
		r.must(err)
		_, err = r.admin.CreateTopic(r.ctx, 1, -1, nil, r.name)
		r.must(err)
		r.appendKeys("new", after)
		r.must(consumer.cmd.Process.Signal(syscall.SIGCONT))

		r.waitFor("the new topic's last event", func() bool {
			events := consumer.all(Event)
			return events[len(events)-1].Key == fmt.Sprint("new", after-1)
		})
		if got := distinct(consumer, "new"); got != after {
			t.Errorf("it got %d of %d events", got, after)
		}
	})
}

// Behind a door its positions have leader epochs. The deadlock takes a question about one, at a broker that then leaves Metadata.
func TestNoFailureMakesLibrdkafkaAskWhereAnEpochEndedBehindADoor(t *testing.T) {
	r := newRig(t, fewPartitions, behindADoor, aLaneEach)
	r.must(Librdkafka.Install())
	consumer := r.startConsumer(Librdkafka, Settings{"debug": "protocol"})
	r.waitToRead(r.produce(Librdkafka, loadOf("early", eventsPerLoad), nil), consumer)
	for round := range 3 { // enough for its lanes to get fresh brokers
		node := r.coordinator()
		node.Kill()
		r.waitToRead(r.produce(Librdkafka, loadOf(fmt.Sprint("late", round), eventsPerLoad), nil), consumer)
		r.must(node.Restart(r.ctx))
	}
	r.stop(consumer)
	log := consumer.log.String()
	if asked := strings.Count(log, "Sent OffsetForLeaderEpochRequest"); asked > 0 || !strings.Contains(log, "Sent FetchRequest") {
		t.Errorf("its log has %d such requests, or shows no requests at all", asked)
	}
}

func TestARecoveryRaisesADoorsLeaderEpochAndATopicCanStillBeMadeAgain(t *testing.T) {
	bucket := "file://" + t.TempDir()
	r := newRig(t, 1, behindADoor, func(r *rig) { r.firstNodes, r.storeURL = 1, bucket })
	atDoor := func() int32 {
		client, err := kgo.NewClient(kgo.SeedBrokers(r.cluster.Seeds()...))
		r.must(err)
		defer client.Close()
		var topics kadm.TopicDetails
		r.waitFor("Metadata through the door", func() bool {
			topics, err = kadm.NewClient(client).ListTopics(r.ctx, r.name)
			return err == nil && topics.Error() == nil
		})
		return topics[r.name].Partitions[0].LeaderEpoch
	}
	r.appendKeys("kept", 3)
	before, node := atDoor(), r.cluster.Nodes()[0]
	node.Kill()
	if said, err := exec.CommandContext(r.ctx, driftlog, "recover", "--store", bucket, "--yes").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	r.must(node.Restart(r.ctx))
	r.restartDoors()
	r.appendKeys("old", 3)
	if after := atDoor(); after <= before {
		t.Errorf("the epoch was %d, and is %d", before, after)
	}

	// The recovery has raised the log's epochs, and those end at the start of the topic's next namesake too.
	admin := kadm.NewClient(r.connect())
	ends, err := admin.ListEndOffsets(r.ctx, r.name)
	r.must(cmp.Or(err, ends.Error()))
	_, err = admin.DeleteTopic(r.ctx, r.name)
	r.must(err)
	_, err = admin.CreateTopic(r.ctx, 1, -1, nil, r.name)
	r.must(err)
	r.appendKeys("new", 10)
	position := kadm.OffsetForLeaderEpochRequest{r.name: {0: ends[r.name][0].LeaderEpoch}}
	answers, err := kadm.NewClient(r.connect()).OffsetForLeaderEpoch(r.ctx, position)
	if got := answers[r.name][0]; err != nil || got.Err != nil || got.EndOffset != 0 || got.LeaderEpoch < 0 {
		t.Errorf("the epoch of the old topic's position, %v, ends at %+v: %v", position, got, err)
	}
}
