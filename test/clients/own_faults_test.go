//go:build clients

package clients

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kbin"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"github.com/twmb/franz-go/pkg/kversion"

	"driftlog/test/known"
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

// Allowed for by the fault run's second seed, which leads to no node that is silent. Two such
// waits outlast a 45 s session, and the client is in touch with no node that could end them.
func TestAStockJavaConsumerWaitsOverHalfItsSessionForASilentSeed(t *testing.T) {
	t.Parallel()
	const session = 45 * time.Second
	if waited := waitOnASilentSeed(t, Java); waited < session/2 {
		t.Errorf("it tried again after %v", waited)
	}
}

// The fault run does not allow for this one: it is part of the expected failure "live groups get events within 2 s". The wait
// is api.version.request.timeout.ms, in rd_kafka_ApiVersionRequest. A client that has lost all its nodes has no other connection.
func TestAStockLibrdkafkaConsumerWaitsTenSecondsForASilentSeed(t *testing.T) {
	t.Parallel()
	if waited := waitOnASilentSeed(t, Librdkafka); waited < 5*time.Second { // a busy machine may be late in accepting the first
		t.Errorf("it tried again after %v", waited)
	}
}

// waitOnASilentSeed is the time between a consumer's first two connections to an address that answers nothing.
func waitOnASilentSeed(t *testing.T, client Client) time.Duration {
	seed := listen(t)
	consumer, err := client.StartConsumer(t.Context(), "ledger", Config{Brokers: []string{seed.Addr().String()}, Topic: "payments", OnReport: func(Report) {}})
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
	return dialled[1].Sub(dialled[0])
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

// Part of the expected failure "live groups get events within 2 s". One goroutine, updateMetadataLoop, both asks for Metadata and
// applies hints (kip951move.maybeBeginMove). While it waits on a silent broker, nothing that another broker says moves a partition.
func TestStockFranzGoAsksNobodyElseWhileItWaitsForASilentBrokersMetadata(t *testing.T) {
	t.Parallel()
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
		asked.Add(1)
		return &kmsg.MetadataResponse{Brokers: brokers, Topics: []kmsg.MetadataResponseTopic{{Topic: new("payments")}}}
	})
	client, err := kgo.NewClient(kgo.SeedBrokers(healthy.Addr().String()), kgo.MaxVersions(kversion.V2_3_0()), kgo.ConsumeTopics("payments"))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(pollInterval) {
			client.ForceMetadataRefresh() // as a refused fetch does
		}
	}()
	conn, err := frozen.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	before := asked.Load()
	if time.Sleep(2 * time.Second); asked.Load() != before { // it waits for 10 s
		t.Errorf("it asked the healthy broker %d more times", asked.Load()-before)
	}
}

// Allowed for by lostItsCommit. The coordinator dies, and the other broker names it once more, as nodes do until the takeover.
// franz-go 1.18.1 retries a refused dial only if its cached coordinator has changed meanwhile. kafka-python's await_ready
// raises, and sender.py then looks for a coordinator without queueing the request again. The newest franz-go shows that a client can get through.
func TestTwoClientsLoseACommitIfTheyCannotDialItsCoordinator(t *testing.T) {
	loses := map[string]bool{"franz-go-1.18.1": true, "kafka-python": true}
	forEachClient(t, func(c Client) bool { return loses[c.Name] || c.Name == FranzGo.Name }, func(t *testing.T, client Client) {
		t.Parallel()
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		b := startTransactionBrokers(t, func() int16 { return 0 })
		r := &rig{T: t, ctx: ctx, name: "payments", brokers: []string{b.seed}}
		producer := r.startProducer(client, Settings{"transactional.id": "ledger"})
		r.transact(producer, "doubtful")
		b.killCoordinator()
		producer.stopped = true
		r.must(Producer{producer.Driver}.Send("end", "commit"))
		r.waitFor("the commit, or its loss", func() bool { return b.ends.Load() > 0 || lostItsCommit(client, producer.log.String()) })
		if loses[client.Name] {
			time.Sleep(5 * time.Second) // many of its back-offs
		}
		if lost := b.ends.Load() == 0; lost != loses[client.Name] {
			t.Errorf("the new coordinator got %d EndTxn requests", b.ends.Load())
		}
	})
}

// Allowed for by the fault run, whose script then repeats the call, and counts that. abort_transaction purges the queues once, and then
// flushes. A batch that was in flight and gets a retriable error goes back to its queue, where it is neither sent nor purged.
func TestLibrdkafkaStrandsABatchThatIsRefusedDuringAnAbort(t *testing.T) {
	t.Parallel()
	for code, wantRepeats := range map[int16]int64{0: 0, kerr.NotLeaderForPartition.Code: 1} {
		arrived := make(chan struct{}, 16)
		b := startTransactionBrokers(t, func() int16 {
			arrived <- struct{}{}
			time.Sleep(3 * time.Second) // a slow answer alone is not the symptom
			return code
		})
		script, err := Librdkafka.StartScript(t.Context(), nil)
		if err != nil {
			t.Fatal(err)
		}
		defer script.Kill()
		h := script.Open(Settings{"bootstrap.servers": b.seed, "producer.transactional.id": "ledger"}, func(ScriptReport) {})
		_, initErr := h.Call(t.Context(), "init")
		_, beginErr := h.Call(t.Context(), "begin")
		if err := errors.Join(initErr, beginErr); err != nil {
			t.Fatal(err)
		}
		h.Tell("send", "payments", 0, "name", 1, "key", "value")
		<-arrived
		if repeats, err := h.Call(t.Context(), "abort"); err != nil || repeats != wantRepeats || len(arrived) > 0 || b.ends.Load() != 1 {
			t.Errorf("after code %d, it repeated its abort %d times, its batch %d times, and sent %d EndTxn requests: %v", code, repeats, len(arrived), b.ends.Load(), err)
		} else if repeats > 0 {
			known.Shows(t, "abort-strands-a-batch", "the abort ended only when it was called again")
		}
	}
}

// transactionBrokers are a seed that leads the one partition, and a coordinator whose place it takes.
type transactionBrokers struct {
	seed string
	// killCoordinator closes its connections and its port.
	killCoordinator func()
	// ends counts the EndTxn requests that were answered.
	ends atomic.Int32
}

func startTransactionBrokers(t *testing.T, produce func() (code int16)) *transactionBrokers {
	seed, coordinator := listen(t), listen(t)
	var brokers []kmsg.MetadataResponseBroker
	for id, listener := range []net.Listener{seed, coordinator} {
		brokers = append(brokers, kmsg.MetadataResponseBroker{NodeID: int32(id), Host: "127.0.0.1", Port: int32(listener.Addr().(*net.TCPAddr).Port)})
	}
	b := &transactionBrokers{seed: seed.Addr().String()}
	life, die := context.WithCancel(t.Context())
	var askedSince atomic.Int32
	answer := func(request kmsg.Request) kmsg.Response {
		switch request := request.(type) {
		case *kmsg.ApiVersionsRequest:
			versions := &kmsg.ApiVersionsResponse{}
			for key, newest := range map[kmsg.Key]int16{
				kmsg.Produce: 7, kmsg.Fetch: 10, kmsg.Metadata: 7, kmsg.FindCoordinator: 2, kmsg.InitProducerID: 1, kmsg.AddPartitionsToTxn: 1, kmsg.EndTxn: 1,
			} {
				versions.ApiKeys = append(versions.ApiKeys, kmsg.ApiVersionsResponseApiKey{ApiKey: key.Int16(), MaxVersion: newest})
			}
			return versions
		case *kmsg.MetadataRequest:
			partitions := []kmsg.MetadataResponseTopicPartition{{Replicas: []int32{0}, ISR: []int32{0}}}
			return &kmsg.MetadataResponse{Brokers: brokers, Topics: []kmsg.MetadataResponseTopic{{Topic: new("payments"), Partitions: partitions}}}
		case *kmsg.FindCoordinatorRequest:
			named := brokers[1]
			if life.Err() != nil && askedSince.Add(1) > 1 {
				named = brokers[0]
			}
			return &kmsg.FindCoordinatorResponse{NodeID: named.NodeID, Host: named.Host, Port: named.Port}
		case *kmsg.AddPartitionsToTxnRequest:
			return &kmsg.AddPartitionsToTxnResponse{Topics: []kmsg.AddPartitionsToTxnResponseTopic{{Topic: "payments", Partitions: make([]kmsg.AddPartitionsToTxnResponseTopicPartition, 1)}}}
		case *kmsg.ProduceRequest:
			return &kmsg.ProduceResponse{Topics: []kmsg.ProduceResponseTopic{{Topic: request.Topics[0].Topic, Partitions: []kmsg.ProduceResponseTopicPartition{{ErrorCode: produce()}}}}}
		case *kmsg.EndTxnRequest:
			b.ends.Add(1)
			return &kmsg.EndTxnResponse{}
		}
		return &kmsg.InitProducerIDResponse{ProducerID: 1}
	}
	go serveKafka(seed, answer)
	var open sync.WaitGroup
	open.Go(func() {
		for conn, err := coordinator.Accept(); err == nil; conn, err = coordinator.Accept() {
			context.AfterFunc(life, func() { conn.Close() })
			open.Go(func() { serveRequests(conn, conn, answer) })
		}
	})
	b.killCoordinator = func() {
		coordinator.Close()
		die()
		open.Wait()
	}
	return b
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

func serveKafka(listener net.Listener, answer func(kmsg.Request) kmsg.Response) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go serveRequests(conn, conn, answer)
	}
}

// serveRequests ends the connection if there is no answer.
func serveRequests(input io.Reader, conn net.Conn, answer func(kmsg.Request) kmsg.Response) {
	defer conn.Close()
	for size := uint32(0); binary.Read(input, binary.BigEndian, &size) == nil; {
		frame, _ := io.ReadAll(io.LimitReader(input, int64(size)))
		header := kbin.Reader{Src: frame}
		request, version, correlation, _ := kmsg.RequestForKey(header.Int16()), header.Int16(), header.Int32(), header.NullableString()
		reply := kbin.AppendInt32(nil, correlation)
		if request.SetVersion(version); request.IsFlexible() {
			if kmsg.SkipTags(&header); request.Key() != kmsg.ApiVersions.Int16() {
				reply = append(reply, 0)
			}
		}
		if request.ReadFrom(header.Src) != nil {
			return
		}
		response := answer(request)
		if response == nil {
			return
		}
		response.SetVersion(version)
		_, _ = conn.Write(kbin.AppendBytes(nil, response.AppendTo(reply))) // the next read fails too
	}
}
