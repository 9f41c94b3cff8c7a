//go:build clients

package clients

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"driftlog/internal/tools/localcluster"
)

const (
	widePartitions = 512
	// beforeAnyTimeout is less than any stock client waits for a request: franz-go 20 s, Java 30 s and librdkafka 60 s.
	beforeAnyTimeout = 15 * time.Second
	// franzMetadataMinAge is how long franz-go must be left after it starts, if it is to ask for Metadata at once.
	franzMetadataMinAge = 5 * time.Second
)

// With -v this prints how long each client waited. A frozen node never wakes.
func TestStockClientsLeaveAFailedNodeBeforeTheyTimeOut(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]func(*rig, *localcluster.Node){
		"freeze": func(r *rig, n *localcluster.Node) { n.Pause(); r.Cleanup(n.Kill) },
		"kill":   func(_ *rig, n *localcluster.Node) { n.Kill() },
		"stop": func(r *rig, n *localcluster.Node) {
			if err := n.Terminate(); err != nil {
				r.Error(err)
			}
		},
	} {
		t.Run(name+"/owner", func(t *testing.T) { testLeaving(t, oneCrew, (*rig).coordinator, strike) })
		t.Run(name+"/member", func(t *testing.T) { testLeaving(t, oneCrew, (*rig).someMember, strike) })
		if name == "freeze" {
			t.Run(name+"/lanes", func(t *testing.T) { testLeaving(t, aLaneEach, (*rig).coordinator, strike) })
		}
	}
}

func (r *rig) someMember() *localcluster.Node {
	owner, running := r.coordinator(), r.cluster.Running()
	return running[slices.IndexFunc(running, func(n *localcluster.Node) bool { return n != owner })]
}

func testLeaving(t *testing.T, s shape, role role, strike func(*rig, *localcluster.Node)) {
	r := newRig(t, widePartitions, s, withNodeFlags("--healthy-bootstrap"))
	r.waitForEveryNodeToWork()
	victim, all := role(r), r.brokers
	stock := []Client{FranzGo, Librdkafka, Java}
	var producers, consumers []*recorder
	for _, client := range stock {
		r.must(client.Install())
		consumers = append(consumers, r.startConsumer(client, Settings{"group.id": client.Name}))
		if client.Name == Java.Name {
			r.brokers = slices.DeleteFunc(slices.Clone(all), func(address string) bool { return address == victim.KafkaAddr })
		}
		producers = append(producers, r.startProducer(client, nil))
	}
	// Each key has the time at which it was sent.
	sent := 0
	sendFor := func(d time.Duration) {
		const interval = time.Second / 15
		for end := time.Now().Add(d); time.Now().Before(end); time.Sleep(interval) {
			for i, producer := range producers {
				key := Load{Name: stock[i].Name}.Key(int(time.Now().UnixMilli()))
				r.must(Producer{producer.Driver}.Send(key, Load{ValueBytes: valueBytes}.Value(key)))
			}
			sent++
		}
	}
	settle := func() {
		var acks []Report
		for _, producer := range producers {
			r.waitFor("every ack", func() bool { return len(producer.all(Ack, Failure)) == sent })
			acks = append(acks, producer.all(Ack)...)
		}
		for _, consumer := range consumers {
			r.waitToRead(acks, consumer)
		}
	}
	sendFor(time.Second)
	settle()
	sendFor(franzMetadataMinAge)
	struckAt, struck := time.Now().UnixMilli(), make(chan struct{})
	go func() {
		defer close(struck)
		strike(r, victim)
	}()
	sendFor(beforeAnyTimeout / 2)
	<-struck

	settle()
	longest := func(reports []Report, from Client) (millis int64) {
		for _, report := range reports {
			sentAt, err := strconv.ParseInt(strings.TrimPrefix(report.Key, from.Name+"-"), 10, 64)
			if err == nil && report.UnixMillis > struckAt {
				millis = max(millis, report.UnixMillis-sentAt)
			}
		}
		return millis
	}
	for i, client := range stock {
		ack, read := longest(producers[i].all(Ack), client), longest(consumers[i].all(Event), client)
		t.Logf("%s %s: at most %d ms from sending to the ack, and %d ms to reading", t.Name(), client.Name, ack, read)
		if max(ack, read) > beforeAnyTimeout.Milliseconds() || consumers[i].gaveUp() > 0 {
			t.Errorf("%s waited for a timeout, or its group rebalanced (%d partitions given up)", client.Name, consumers[i].gaveUp())
		}
	}
	r.stop(producers...)
}
