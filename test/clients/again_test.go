//go:build clients

package clients

import "testing"

// These two go on with the sequences that they had in the old topic.
func TestAProducerCarriesOnInATopicThatIsMadeAgain(t *testing.T) {
	byName := func(c Client) bool { return c.folder == Java.folder || c.Name == Librdkafka.Name }
	forEachClient(t, byName, func(t *testing.T, client Client) {
		const events = 200
		r := newRig(t, fewPartitions)
		producer := r.startProducer(client, nil)
		send := func(name string) {
			before := len(producer.all(Ack))
			_, err := Producer{producer.Driver}.Run(r.ctx, loadOf(name, events))
			r.must(err)
			r.waitFor("every event's outcome", func() bool { return len(producer.all(Ack, Failure)) >= before+events })
		}
		send("old")
		_, err := r.admin.DeleteTopic(r.ctx, r.name)
		r.must(err)
		_, err = r.admin.CreateTopic(r.ctx, fewPartitions, -1, nil, r.name)
		r.must(err)
		send("new")
		acks := r.finish(producer, 2*events)[events:]
		r.wantSendOrder(acks)
		r.waitToRead(acks, r.startConsumer(client, nil))
	})
}
