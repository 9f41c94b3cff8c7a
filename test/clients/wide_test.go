//go:build clients

package clients

import (
	"regexp"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A wide map's further broker ids are from 2^30 up, and librdkafka logs each that it has connected to.
var wideConnection = regexp.MustCompile(`/1\d{9}: Broker changed state \w+ -> UP`)

func TestABusyLibrdkafkaProducerGetsAWideMapAndLeavesAFrozenNodeWithIt(t *testing.T) {
	t.Parallel()
	t.Run("owner", func(t *testing.T) { testWideMap(t, oneCrew, (*rig).coordinator) })
	t.Run("member", func(t *testing.T) { testWideMap(t, oneCrew, (*rig).someMember) })
	t.Run("lanes", func(t *testing.T) { testWideMap(t, aLaneEach, (*rig).coordinator) })
}

func testWideMap(t *testing.T, s shape, role role) {
	const eventsPerSecond, librdkafkaTimeout = 500, time.Minute
	r := newRig(t, manyPartitions, s, directly)
	r.must(Librdkafka.Install())
	r.waitForEveryNodeToWork()
	victim, producer := role(r), r.startProducer(Librdkafka, Settings{"debug": "broker"})
	waitForMoreAcks := func() {
		before := len(producer.all(Ack, Failure))
		r.waitFor("more acks", func() bool { return len(producer.all(Ack, Failure)) >= before+4*eventsPerSecond })
	}
	stopSending := r.keepSending(producer, Load{Name: "busy", PerSecond: eventsPerSecond, ValueBytes: valueBytes})
	namesake := r.connect(kgo.ClientID("rdkafka"), kgo.SoftwareNameAndVersion("librdkafka", "2.16.1"))
	r.waitFor("its map to be wide", func() bool {
		request := &kmsg.MetadataRequest{Topics: []kmsg.MetadataRequestTopic{{Topic: &r.name}}, AllowAutoTopicCreation: true}
		response, err := request.RequestWith(r.ctx, namesake.SeedBrokers()[0])
		return err == nil && len(response.Brokers) > nodes
	})
	waitForMoreAcks()

	began := time.Now()
	r.freeze(victim)
	waitForMoreAcks()
	acks := r.finish(producer, stopSending())
	if took := time.Since(began); took >= librdkafkaTimeout*3/4 {
		t.Errorf("its last ack came %v after the freeze, so it waited out its timeout", took)
	}
	if connections := len(wideConnection.FindAllString(producer.log.String(), -1)); connections < 10*nodes {
		t.Errorf("it made %d connections by further ids", connections)
	}
	r.wantSendOrder(acks)
	r.wantStored(len(acks))
	r.wantNoSequenceErrors(producer)
}
