//go:build clients

package clients

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"
)

// These tests pin faults that are a client's own, and that a fault test allows for. No node takes
// part. When one fails, the client has been mended, and the allowance must go.

// patientKafkaJS outwaits any node that answers at all.
var patientKafkaJS = Settings{"retry.initialRetryTime": "5000"}

// One broker drops its connection during a send. Another does nothing wrong: it stores its batch,
// and answers two seconds later. The copy has new sequences, so no broker can tell it from new events.
func TestKafkaJSSendsEventsAgainAsNewIfItRetriesBeforeEveryBrokerHasAnswered(t *testing.T) {
	t.Parallel()
	// It is spared if it happens to ask the slow broker for Metadata, which is one time in four.
	const events, attempts = 100, 12
	for attempt := 1; storedByKafkaJS(t, nil, events) == events; attempt++ {
		if attempt == attempts {
			t.Fatal("with its stock settings, it never sent an event twice")
		}
	}
	if stored := storedByKafkaJS(t, patientKafkaJS, events); stored != events {
		t.Errorf("with %v, %d events took %d sequences", patientKafkaJS, events, stored)
	}
}

// storedByKafkaJS counts what brokers that go by sequences would store.
func storedByKafkaJS(t *testing.T, settings Settings, events int) (stored int) {
	const dropping, slow = 0, 1
	var mu sync.Mutex
	var ends [5]int32
	var dropped atomic.Bool
	brokers := startScriptedBrokers(t, len(ends), func(broker int, batch kmsg.RecordBatch) (answer bool) {
		// The driver's first send may be of one event. Only later ones are sure to span all brokers.
		if broker == dropping && batch.NumRecords > 1 && !dropped.Swap(true) {
			return false
		}
		mu.Lock()
		ends[broker] = max(ends[broker], batch.FirstSequence+batch.NumRecords)
		mu.Unlock()
		if broker == slow {
			time.Sleep(2 * time.Second)
		}
		return true
	})
	kafkajs := All()[slices.IndexFunc(All(), func(c Client) bool { return c.Name == "kafkajs" })]
	producer, err := kafkajs.StartProducer(t.Context(), Config{Brokers: brokers, Topic: "payments", Settings: settings, OnReport: func(Report) {}})
	if err == nil {
		_, err = producer.Run(t.Context(), loadOf("paid", events))
	}
	if err == nil {
		err = producer.Stop()
	}
	if err != nil || !dropped.Load() {
		t.Fatalf("a connection was dropped: %v; the driver: %v", dropped.Load(), err)
	}
	mu.Lock()
	defer mu.Unlock()
	for _, end := range ends {
		stored += int(end)
	}
	return stored
}

// Allowed for by the fault run's second front door, which leads to no node that is silent. Two such
// waits outlast a 45 s session, and the client is in touch with no node that could end them.
func TestAStockJavaConsumerWaitsOverHalfItsSessionForASilentSeed(t *testing.T) {
	t.Parallel()
	const session = 45 * time.Second
	seed := listen(t)
	consumer, err := Java.StartConsumer(t.Context(), "ledger", Config{Brokers: []string{seed.Addr().String()}, Topic: "payments", OnReport: func(Report) {}})
	if err != nil {
		t.Fatal(err)
	}
	defer consumer.Kill()
	go func() {
		<-consumer.Exited()
		seed.Close()
	}()
	var dialled [2]time.Time
	for i := range dialled {
		conn, err := seed.Accept()
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		dialled[i] = time.Now()
	}
	if waited := dialled[1].Sub(dialled[0]); waited < session/2 {
		t.Errorf("it tried again after %v", waited)
	}
}

// Allowed for by the fault run, which makes its topic again with a new client for each attempt. The
// other broker would name itself as the controller, but it is not asked.
func TestFranzGoKeepsToAControllerThatHasFrozen(t *testing.T) {
	t.Parallel()
	const attempts = 5
	frozen, healthy := listen(t), listen(t)
	var brokers []kmsg.MetadataResponseBroker
	for id, listener := range []net.Listener{frozen, healthy} {
		brokers = append(brokers, kmsg.MetadataResponseBroker{NodeID: int32(id), Host: "127.0.0.1", Port: int32(listener.Addr().(*net.TCPAddr).Port)})
	}
	var asked atomic.Int32
	go serveKafka(healthy, func(request kmsg.Request) kmsg.Response {
		if request.Key() == kmsg.ApiVersions.Int16() {
			return &kmsg.ApiVersionsResponse{ApiKeys: []kmsg.ApiVersionsResponseApiKey{{ApiKey: kmsg.Metadata.Int16(), MaxVersion: 6}}}
		}
		return &kmsg.MetadataResponse{Brokers: brokers, ControllerID: min(1, asked.Add(1)-1)}
	})
	client, err := kgo.NewClient(kgo.SeedBrokers(healthy.Addr().String()), kgo.MaxVersions(kversion.V2_3_0()), kgo.RequestTimeoutOverhead(time.Second))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	for range attempts {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		_, err = kmsg.NewPtrCreateTopicsRequest().RequestWith(ctx, client)
		cancel()
	}
	if err == nil || asked.Load() != 1 {
		t.Errorf("it asked the healthy broker %d times, and ended with: %v", asked.Load(), err)
	}
}

// startScriptedBrokers starts brokers that each lead one partition of any topic, and know just
// enough for an idempotent producer. One drops the connection if produce says not to answer.
func startScriptedBrokers(t *testing.T, count int, produce func(broker int, batch kmsg.RecordBatch) (answer bool)) (addresses []string) {
	var listeners []net.Listener
	var brokers []kmsg.MetadataResponseBroker
	var partitions []kmsg.MetadataResponseTopicPartition
	for id := range int32(count) {
		listener := listen(t)
		listeners, addresses = append(listeners, listener), append(addresses, listener.Addr().String())
		brokers = append(brokers, kmsg.MetadataResponseBroker{NodeID: id, Host: "127.0.0.1", Port: int32(listener.Addr().(*net.TCPAddr).Port)})
		partitions = append(partitions, kmsg.MetadataResponseTopicPartition{Partition: id, Leader: id, Replicas: []int32{id}, ISR: []int32{id}})
	}
	for broker, listener := range listeners {
		go serveKafka(listener, func(request kmsg.Request) kmsg.Response {
			switch request := request.(type) {
			case *kmsg.ApiVersionsRequest:
				return &kmsg.ApiVersionsResponse{ApiKeys: []kmsg.ApiVersionsResponseApiKey{
					{ApiKey: kmsg.Produce.Int16(), MaxVersion: 7}, {ApiKey: kmsg.Metadata.Int16(), MaxVersion: 6}, {ApiKey: kmsg.InitProducerID.Int16()},
				}}
			case *kmsg.MetadataRequest:
				return &kmsg.MetadataResponse{Brokers: brokers, Topics: []kmsg.MetadataResponseTopic{{Topic: new("payments"), Partitions: partitions}}}
			case *kmsg.ProduceRequest:
				var batch kmsg.RecordBatch
				sent := request.Topics[0].Partitions[0]
				if batch.ReadFrom(sent.Records) != nil || !produce(broker, batch) {
					return nil
				}
				ack := kmsg.ProduceResponseTopicPartition{Partition: sent.Partition, BaseOffset: int64(batch.FirstSequence)}
				return &kmsg.ProduceResponse{Topics: []kmsg.ProduceResponseTopic{{Topic: "payments", Partitions: []kmsg.ProduceResponseTopicPartition{ack}}}}
			}
			return &kmsg.InitProducerIDResponse{ProducerID: 1}
		})
	}
	return addresses
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	return listener
}

// serveKafka speaks only versions that have no tagged fields.
func serveKafka(listener net.Listener, answer func(kmsg.Request) kmsg.Response) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go func() {
			defer conn.Close()
			for size := uint32(0); binary.Read(conn, binary.BigEndian, &size) == nil; {
				frame, _ := io.ReadAll(io.LimitReader(conn, int64(size)))
				header := kbin.Reader{Src: frame}
				request, version, correlation, _ := kmsg.RequestForKey(header.Int16()), header.Int16(), header.Int32(), header.NullableString()
				if request.SetVersion(version); request.ReadFrom(header.Src) != nil {
					return
				}
				response := answer(request)
				if response == nil {
					return
				}
				response.SetVersion(version)
				_, _ = conn.Write(kbin.AppendBytes(nil, response.AppendTo(kbin.AppendInt32(nil, correlation)))) // the next read fails too
			}
		}()
	}
}
