//go:build clients

package clients

import (
	"cmp"
	"maps"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
)

// These tests are of KIP-848, in which the coordinator assigns the partitions.

func speaksConsumerProtocol(c Client) bool {
	return slices.Contains([]string{Java.Name, Librdkafka.Name, FranzGo.Name}, c.Name)
}

func consumerProtocol(more Settings) Settings {
	settings := Settings{"group.protocol": "consumer"}
	maps.Copy(settings, more)
	return settings
}

// describeConsumerGroup fails if the clients have fallen back to the classic protocol.
func (r *rig) describeConsumerGroup() kadm.DescribedConsumerGroup {
	r.Helper()
	described, err := r.admin.DescribeConsumerGroups(r.ctx, r.name)
	r.must(cmp.Or(err, described.Error()))
	return described[r.name]
}

func TestConsumerProtocolMovesOnlyWhatItMustAndHandsItsCommitsToAClassicGroup(t *testing.T) {
	forEachClient(t, speaksConsumerProtocol, func(t *testing.T, client Client) {
		r := newRig(t, manyPartitions)
		first := r.startConsumer(client, consumerProtocol(nil))
		r.waitForEqualShares(first)
		second := r.startConsumer(client, consumerProtocol(nil))
		r.waitForEqualShares(first, second)
		r.waitToRead(r.produce(FranzGo, loadOf("shared", eventsPerLoad), nil), first, second)
		r.waitFor("the group to commit everything", r.committedToEnd)
		r.stop(second)
		r.waitForEqualShares(first)
		if got := first.gaveUp(); got != manyPartitions/2 {
			t.Errorf("the first member gave up %d of %d partitions", got, manyPartitions)
		}
		r.stop(first)
		r.describeConsumerGroup()
		r.wantResumeAtEnd(client)
	})
}

func TestConsumerProtocolOutlivesItsCoordinatorsDeathWithoutARebalance(t *testing.T) {
	inEachShape(t, func(t *testing.T, s shape) {
		forEachClient(t, speaksConsumerProtocol, func(t *testing.T, client Client) {
			r := newRig(t, fewPartitions, s)
			first, second := r.startConsumer(client, consumerProtocol(nil)), r.startConsumer(client, consumerProtocol(nil))
			r.waitForEqualShares(first, second)
			producer := r.startProducer(FranzGo, nil)
			stopSending := r.keepSending(producer, Load{Name: "steady", PerSecond: 300, ValueBytes: valueBytes})
			r.waitFor("a commit", func() bool { return len(first.all(Commit)) > 0 })
			changes := func() int { return len(first.all(Assigned, Revoked)) + len(second.all(Assigned, Revoked)) }
			epochBefore, changesBefore := r.describeConsumerGroup().Epoch, changes()

			r.coordinator().Kill()
			acksBefore := len(producer.all(Ack))
			r.waitFor("more acks", func() bool { return len(producer.all(Ack)) >= acksBefore+1000 })
			r.waitToRead(r.finish(producer, stopSending()), first, second)
			r.waitFor("the group to commit everything", r.committedToEnd)
			if epoch := r.describeConsumerGroup().Epoch; epoch != epochBefore || changes() != changesBefore {
				t.Errorf("the epoch went from %d to %d, and the members saw %d changes", epochBefore, epoch, changes()-changesBefore)
			}
			r.stop(second)
			r.waitForEqualShares(first)
			r.stop(first)
		})
	})
}

func TestConsumerProtocolKeepsAStaticMembersPartitionsWhileItRestarts(t *testing.T) {
	as := func(instance string) Settings {
		return consumerProtocol(Settings{"group.instance.id": instance, "group.remote.assignor": "range"})
	}
	forEachClient(t, speaksConsumerProtocol, func(t *testing.T, client Client) {
		r := newRig(t, fewPartitions)
		steady, restarting := r.startConsumer(client, as("steady")), r.startConsumer(client, as("restarting"))
		r.waitForEqualShares(steady, restarting)
		epochBefore := r.describeConsumerGroup().Epoch

		r.stop(restarting)
		returned := r.startConsumer(client, as("restarting"))
		r.waitForEqualShares(steady, returned)
		r.waitToRead(r.produce(FranzGo, loadOf("later", 200), nil), steady, returned)
		if epoch := r.describeConsumerGroup().Epoch; epoch != epochBefore {
			t.Errorf("the epoch went from %d to %d", epochBefore, epoch)
		}
		r.stop(steady, returned)
	})
}

func TestConsumerProtocolFollowsAPatternToANewTopic(t *testing.T) {
	r := newRig(t, 1)
	consumer := r.startDriver("consumer", consumerProtocol(nil), func(config Config) (*Driver, error) {
		config.Topic = "^" + r.name + ".*" // librdkafka takes the caret for a pattern
		return Librdkafka.StartConsumer(r.ctx, r.name, config)
	})
	r.waitForEqualShares(consumer)
	_, err := r.admin.CreateTopic(r.ctx, 3, -1, nil, r.name+"-refunds")
	r.must(err)
	r.waitFor("the new topic's partitions to be assigned", func() bool { return consumer.holds() == 3 })
	r.stop(consumer)
}

func TestJavaFollowsAPatternToATopicThatIsMadeAgain(t *testing.T) {
	r := newRig(t, 1)
	consumer := r.startDriver("consumer", consumerProtocol(nil), func(config Config) (*Driver, error) {
		config.Topic = "^" + r.name
		return Java.StartConsumer(r.ctx, r.name, config)
	})
	r.waitToRead(r.produce(FranzGo, loadOf("old", 10), nil), consumer)
	_, err := r.admin.DeleteTopic(r.ctx, r.name)
	r.must(err)
	r.waitFor("the old topic to be revoked", func() bool { return consumer.holds() == 0 })
	_, err = r.admin.CreateTopic(r.ctx, 1, -1, nil, r.name)
	r.must(err)
	acks := r.produce(FranzGo, loadOf("new", 20), nil)
	r.waitFor("the new topic's events", func() bool { return len(consumer.all(Event)) >= 30 })
	r.waitToRead(acks, consumer)
	r.stop(consumer)
}

func TestConsumerGroupCommandDescribesAConsumerProtocolGroup(t *testing.T) {
	const command = "consumer.group.ConsumerGroupCommand"
	r := newRig(t, 1)
	r.produce(FranzGo, loadOf("paid", 100), nil)
	member := r.startConsumer(Java, consumerProtocol(Settings{"client.id": "ledger"}))
	r.waitFor("the group to commit everything", r.committedToEnd)

	r.wantMatch(r.tool(command, "--list", "--type", "consumer"), r.name+`\s+Consumer`)
	r.wantMatch(r.tool(command, "--describe", "--group", r.name), `\s0\s+100\s+100\s+0\s.*/127.0.0.1\s+ledger`)
	r.wantMatch(r.tool(command, "--describe", "--state", "--group", r.name), `uniform\s+Stable\s+1`)
	r.stop(member)
	r.wantMatch(r.tool(command, "--delete", "--group", r.name), "was successful")
}
